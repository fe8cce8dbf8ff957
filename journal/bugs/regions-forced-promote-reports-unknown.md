# A forced promotion that had succeeded could report an unknown outcome

State: fixed.

**Found by** one run of `TestACopyKeepsItsRowsAndStaysWholeIfThePrimaryIsLostMeanwhile` on a loaded machine. `promote --accept-loss` exited 1, a millisecond after the gateway had logged that its region was the primary.

**Cause,** by reading. The command and the gateway's own loop both make the last write. The loser saw the new term in its view of control, and then read the standing, which follows the view a moment later.

**Fix.** It waits for the standing.

**Cost.** None.

**Tests.** `TestAnOpeningThatAnotherHasJustEndedSucceeds`.
