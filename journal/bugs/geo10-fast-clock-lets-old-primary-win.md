# An old primary takes the lead back if a clock was ahead at its promotion

State: fixed, for promotions in regions that have finalized level 13.

**Found by** the tenth independent test of regions. East's clocks were ten minutes ahead when it yielded to west. North missed that switch, and was forced once both were lost.
West returned, and north followed it. North's acknowledged push left the repository for an unsent fork, which lists it.

**Cause.** A term is the time of its promotion, and the higher term wins.

**Why no rule can pick the later.** No message passes between two such promotions. Take one run in which west is promoted first by a clock that is ahead, and one in which it really is promoted later, while north is cut off.
Both regions see the same in each, so no rule picks the later in both.

**Considered.** A forced term could always outrank a planned one, or a planned term could take the lower of two regions' clocks. Neither orders two forced promotions, and the first is wrong in the second run.
Both would also stop a term from being the time of its promotion, which backups go by. Neither was built.

**Fix.** Nothing picks. [Terms are ordered by ancestry](../terms-by-ancestry.md), so these two are rivals: the one that is serving goes on, and an operator chooses.

**Tests.** `TestARivalThatReturnsStaysStoppedUntilAnOperatorChooses`, and the scenarios of `region/terms`, which have the wrong clock.
