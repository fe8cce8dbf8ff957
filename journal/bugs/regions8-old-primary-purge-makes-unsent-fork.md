# A switch between earlier releases can leave a purged repository in an unsent fork

State: open.

**Found by** the eighth independent test of regions. An upgraded follower missed a push and a planned switch between two regions on 23265a47. The name was then purged and created again.
The follower kept the purged contents in an unsent fork, which no purge or erasure of the parent reaches.

**Cause.** A purge spares the fork only while the name is a tombstone of that generation. After that only a mark does, and such a successor has none.

**Why it stays.** The follower gets the same answers from a successor whose predecessor was put back and created the name again. There the fork is the only copy. No fix was tried.

**Tests.** `TestAPurgeUnderAnEarlierReleaseMakesNoUnsentFork` expects the failure.
