# Positions fall when a reopening's survivor missed a failback

State: open.

**Found by** the independent test of failovers and restores.

**How it showed.** One node was down during a failback, and the group was later reopened from it. Positions fell from 1799319567774891 to 1099511627779, so a receiver that ignores repeats ignores every push.

**Cause.** The jump is an ordinary entry, which the survivor lacks. A reopening adds 2⁴⁰, which is 1,600 times less.

**Left to try.** Control could record each jump before it is made, or a reopening could move positions to the clock, as [another open bug](bug-positions-fall-after-restore-and-reopening.md) describes. Neither was built.

**Test.** `TestPositionsRiseThroughAReopeningThatMissedAFailback`, expected to fail.
