# A switch to a region that runs 5331d214 made needless unsent forks

State: fixed.

**Found by** the fifth independent test of regions. One of three regions was upgraded, and lagged by a push during a planned switch between the other two. It made an unsent fork, though nothing was lost.

**Cause.** Its copy has a past, and the successor's has none. So there was no proof that the successor's history includes the copy.

**Fix.** It counts as proof that the successor copied further in the same term and timeline, and [descends from each of the follower's references](regions8-put-back-ref-only-push-no-fork.md). Every release tells that, by an empty pack.
The position alone would not do, as the primary [may have used it again](unsent-put-back-before-switch-makes-no-fork.md).

**Cost.** One more call for each reference that differs.

**Tests.** `TestAnUpgradedFollowerThatOnlyLagsMakesNoUnsentFork`, `TestAPlannedSwitchToAnEarlierReleaseMakesNoUnsentFork`.
