# An outage of a follower's control stopped its reads

State: fixed.

**Found by** the independent test of regions. It took any change of rights at the primary meanwhile.

**Cause.** A read waited until the primary's rows were stored in the follower's control.

**Fix.** A gateway takes those rows into memory, where they count at once, and stores them in the background. A successor stores them before it drains.

**Cost.** A gateway that restarts before control is back forgets them. It asks again before any current read, so only stale reads and the follower's own commands can go by older rights.

**Test.** `TestAFollowerWithoutControlServesByNewRightsAndCannotStopItsPrimary`, `TestABorrowedValueCountsAtOnceAndUndoesNoLaterWrite`.
