# A key that was used before finalizing did not outlast a switch

State: fixed.

**Found by** the independent test of the fixes to copying. Under the release of level 8, a keyed commit was followed by a switch and a failback, and a retry still got the first answer. After `control finalize`, the same retry applied again.

**Cause.** From level 9, a key answers only if the repository's past includes its write. The release of level 8 recorded no past.
It also carried no keys to followers, so a planned switch within a day after finalizing lost them too.

**Fix.** From level 10, a key from level 8 also answers if the replica's own history shows that its write crossed. The first copy after the write names the position or the digest
from which the successor went on, and the present state must still descend from that. It is the proof by which that release spared an unsent fork.
And once a follower is at level 10 and its primary runs this release at level 9 or later, it fetches the keys of the last 25 hours. A planned switch waits for that.

**Limit.** A switch at level 8 carries no keys to the successor, as in that release. They answer again only in the region that took the write.

**Wrong guess.** That a replica cannot tell this from [a write that was lost](regions-failback-key-answers-lost-write.md). The state cannot, but the entries can.

**Cost.** Such a retry reads the entries from its first write to the switch. After finalizing, a follower asks once about each repository and stores a day of keyed entries. Its lag is unknown meanwhile.

**Tests.** `TestAKeyOutlastsAFailbackByAnEarlierRelease`, `TestKeysFromBeforeAnUpgradeOutlastSwitches`.
