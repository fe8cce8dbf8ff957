# A removed primary came back as a second one

State: fixed.

**Found by** the independent test of regions. A lost primary was replaced and then removed. On its return it served its old state and took pushes, with a working link to its successor.

**Cause.** Its greeting got a bare 401, and any end of a greeting counted as a look that had found no later primary.

**Fix.** A region that is no member is told the term and the primary, and that it is refused. A refusal is no look, so a primary that is refused serves nothing. Nor is one failure a look: an address is out of reach only after failing for two seconds on end.
The primary also greets removed regions, without its secret, as they may know no address that still works. A gateway whose tables are in doubt says so, and its answer vouches for nothing.

**Not taken.** Stopping at any 401. An unrelated cluster or a proxy at a former follower's address could then stop the primary. So a greeting names its receiver, and only that region can refuse.

**Cost.** A primary's gateway that starts or resumes while a follower's address is down serves two seconds later. Removed regions are greeted for good.

**Test.** `TestARemovedPrimaryThatReturnsServesNothing`, `TestARefusalStopsAPrimaryUntilTheOtherRegionIsGone`.
