# An old primary that had removed its successor served on

State: fixed.

**Found by** the tenth independent test of regions. A follower was removed while it was cut off, and was promoted when the primary was lost.
The old primary returned, served its old references as current, and took pushes. If each had removed the other, both were healthy primaries.

**Cause.** A primary greeted removed regions, and ignored their answers.

**Fix.** It serves only after a look at those too, and not while one answers as the primary of a later term.
It does not follow that region, as a removal is for good. The successor still refuses clients until the old one is stopped or removed: either may have the latest pushes, so an operator must choose.

**Cost.** A primary's gateway starts two seconds later while a removed region's address is down, as it does for any follower's.
A removed region that is promoted while cut off stops its former primary once that can reach it, until it is [removed again](geo11-removed-follower-forgets-and-stops-primary.md).

**Tests.** `TestAPrimaryThatRemovedItsSuccessorServesOnlyWithoutIt`.
