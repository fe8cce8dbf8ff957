# A clone with the cluster's token got the forge's public repository of that name

State: fixed. Found by the independent test of clients.

**How it showed.** A forge gave the display name `team/app` to a public repository, while another was stored under that name. With the cluster's token, a push over HTTP went to the stored one, and a clone of the same URL silently got the public one.

**Cause.** Git sends its password only after a 401. The forge mapped the first request, which had none, and that got 200.

**Fix.** If the forge maps a request without credentials to another name, the gateway looks for a repository that is stored under the name asked for. If there is one, the answer is 401.
The API needs no such step, as its clients send their credentials at once.

**Cost.** Git cannot read such a public repository without credentials. The first request for any other that is mapped takes one more read, and needs the quorum of its display name's group too, unless it allows stale reads.

**Limit.** A token's clone still gets the public repository if the stored one does not exist, or if a follower that is asked does not hold it.

**Tests.** `TestTheForgeDecidesWhoMayDoWhat` and `TestWithoutAQuorumOnlyAStaleReadLearnsWhetherANameIsStored`.
