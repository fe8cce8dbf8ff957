# Positions fall when a reopening's survivor is a machine that missed a failback

State: open. No fix has been tried yet.

**Found by** the independent test of the fixes.

**How it shows.** Each machine has a node, a control and a gateway. One is down during the cluster's first restore, the other two are then lost, and the operator runs `control reopen --accept-loss`. Positions fell from 1799344409101521 to 1099511627779 in a healthy cluster (3 runs of 3), so a receiver that ignores repeats ignores every later push. A plain `restore --force` is enough for this, where fd5f738 needed a real failback.

A cluster that was restored by an earlier release has the same fault until its next restore, even if control survives: control has no note of that restore.

**Cause.** [The earlier fix](bug-positions-fall-after-missed-failback.md) notes the restore in `Cluster.Restored`, which is lost with the same two machines as the jump. Control is rebuilt from the survivor's maps, so `NextFloors` gives no floor and the reopening adds only 2⁴⁰.

**Proposed fix.** Always move positions to the clock, or at least whenever control has had to recover. The former needs no note in control.

**Test.** `TestPositionsRiseThoughControlHasForgottenARestore` is an expected failure. It runs `NextFloors` and `Numbering` without the note, and starts no cluster.
