# After control went back to before a finished recovery, no group moved again

State: fixed. Found by the fifth independent check of the core.

**How it showed.** Control is rebuilt from empty folders, and its earlier folders are then put back, with no other change meanwhile. `status` said "Healthy", but an emptied disk was never refilled.

**Cause.** A process offered the recovery's row only while that was waiting. So every view kept a finished one that control lacked, and a move is written only if control has the planner's.

**Fix.** Any later version of that row shows that control has lost data, and begins a recovery.

**Cost.** None.

**Test.** `TestARecoveryThatControlHasForgottenBeginsAgain`.
