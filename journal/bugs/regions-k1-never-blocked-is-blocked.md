# A follower said that a repository was blocked while it copied it

State: fixed.

**Found by** the independent test of regions. A request whose body came late met a first copy in progress, which is stored as blocked.

**Cause.** The follower caught up once, and the read then took whatever state it found.

**Fix.** A read that meets such a state waits for the copy and reads again, in Git and in the API. If it cannot, it is told `busy`.

**Cost.** None of its own.

**Tests.** `TestAReadThatMeetsAnUnfinishedCopyWaitsForIt`.
