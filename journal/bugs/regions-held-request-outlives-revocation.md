# A fetch that was held open at a follower outlived a revocation

State: fixed.

**Found by** the independent test of regions. A reader sent half of a fetch, and the rest after the link was cut, its token revoked and the repository blocked. It got the pack.

**Cause.** The follower asked the primary before it read the request, and afterwards checked only its own copy of the rights. The API did the same, and Git LFS checked nothing afterwards.

**Fix.** `Repos.ready` asks the primary before each read of a repository, which follows all that the client sends for it. The API reads a body before it asks which region answers.
Both also hold for a request that began while its region was the primary.

**Cost.** A fetch over SSH in protocol 0 asks the primary in each round of its negotiation.

**Test.** `TestAFollowerAsksThePrimaryOnceARequestHasArrivedWhole`.
