# A follower named the object format of a purged repository

State: fixed.

**Found by** the independent test of regions. A name was purged and made again with the other format. A clone at a lagging follower was told the old one, and failed.

**Cause.** A follower opened protocol 2 from its own copy. It also used the read lease, though the primary's writes wait only for their own gateways' leases.

**Fix.** The opening asks the primary like any read, and a follower has no lease.

**Cost.** A fetch in protocol 2 takes three round trips to the primary, and not two. Each also takes a quorum read in the follower, with no answer from the gateway's cache.

**Tests.** `TestAFollowerAnswersAsItsPrimaryAfterAGap`, `TestAFollowerServesNothingUnderTheLease`.
