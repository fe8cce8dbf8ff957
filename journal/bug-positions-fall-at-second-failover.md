# Positions fall at a second failover

State: open.

**Found by** the independent test of failovers and restores.

**How it showed.** A failed over to B and back, which made A's positions jump past B's. A was lost before its next backup. `restore --force` found B up to date, so B went on below A's positions, and a receiver that ignores repeats ignores every push.

**Cause.** A restore makes positions jump only if they are below the backup's, or have never jumped. Neither the backup nor B knows what A has shown since. By reading, two standbys that were first restored at different times have the same fault.

**Left to try.** A jump at every `--force`. It was not built: a second run would no longer change nothing, and a standby that is restored every hour would use up its 32 earlier offsets in under two days, which renumbers events that are still kept.

**Test.** `TestAFailback/then-another-failover`, expected to fail.
