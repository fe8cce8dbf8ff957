# A switch to a region that runs 5331d214 makes needless unsent forks

State: open.

**Found by** the fifth independent test of regions. One of three regions was upgraded, and lagged by a push during a planned switch between the other two. It made an unsent fork, though nothing was lost.

**Cause.** Its copy has a past, and the successor's has none. So there is no proof that the successor's history includes the copy.

**Not taken.** A successor that copied further in the same term and timeline could count as proof. But 5331d214 tells only the term, position and id of its last copy.
A follower cannot tell from those whether the primary [was put back and used its position again](unsent-put-back-before-switch-makes-no-fork.md). The fork then has the last copy of a push, so it stays.

**Cost.** The operator must compare such a fork with its parent, and purge it. Upgrading the successor before the last pushes cross avoids it.

**Tests.** `TestAPlannedSwitchToAnEarlierReleaseMakesNoUnsentFork` expects the failure.
