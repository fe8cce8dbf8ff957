# After a mistaken purge and a restore, the next backup deleted the earlier states

State: fixed.

**Found by** the second independent test of the operator's tools. It exited 0 and said nothing.

**Cause.** A purge sets the time of the last prune, and a later prune expired every chain.

**Fix.** A prune expires only the chains of its own generation. Erase names those of others, to be deleted by the operator.

**Test.** `TestARestoreToAPointTakesTheRightState/purged`.
