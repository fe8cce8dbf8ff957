# A restart while control was away lost tenants' usage

State: fixed.

Found by an outside tester, with the script `record-restart-without-control-loses-usage`.

**How it showed.** One of 21 pushes was counted.

**Cause.** The totals were only in memory and in control.

**Fix.** Each process also keeps its own in its state folder. That gives them back to a control that has lost its data, too, and a kill loses a second in a fleet of any size.

**Cost.** One small write a second, not synced, in a process that serves a tenant.

**Test.** `TestUsageOutlastsARestartWhileControlIsAway` in `test/tenants`, and `TestUsageIsCountedOnceWhicheverOfTheFileAndThePostIsLost`.
