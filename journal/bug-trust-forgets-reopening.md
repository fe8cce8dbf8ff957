# `control restore` and `nodes trust` undo a reopening's jump

State: open. No fix has been tried yet.

**Found by** the independent test of the fixes.

**How it shows.** A group is reopened after control's last snapshot. Control, every state folder and every `map-copy` are then lost, and the operator runs `control restore` and `nodes trust --accept-loss`. The cluster is healthy and has every push, but positions fell from 1099511627779 to 4 (3 runs of 3), so they are used again and a receiver that ignores repeats ignores later pushes. It does not show if `map-copy` survives. fd5f738 has it too.

**Cause,** inferred from the numbers. The group goes to its holders with the snapshot's lineage and floors. The later ones were only in the lost maps.

**Proposed fix.** Treat that handover as a reopening, with a jump to the clock.

**Test.** `TestPositionsRiseThoughEveryMapOfAReopeningIsLost` is an expected failure, on a real cluster.
