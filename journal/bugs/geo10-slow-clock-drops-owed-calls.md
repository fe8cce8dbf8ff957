# A switch to a region whose clock was behind dropped owed calls

State: fixed.

**Found by** the tenth independent test of regions. The successor's clocks were two minutes behind, and 1,100 repositories were owed a call. The cluster's webhook heard of 1,024.

**Cause.** So large a backlog is handed over as a time, by the primary's clock. The successor compared it with the times of its own copies, and of its own later writes.

**Fix.** It also reads back through the entries that those copies carry, which have the primary's times. And it lowers the time to a minute before its own present.

**Cost.** One or two more reads for each repository in such a backlog.

**Tests.** `TestABacklogByTimeGoesByThePrimarysClock`, `TestABacklogByTimeHidesNoWriteOfASuccessorWhoseClockIsBehind`.
