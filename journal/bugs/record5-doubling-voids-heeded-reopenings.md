# After a doubling, old disks from after a reopening were set aside

State: fixed. Found by the fifth independent check of the core, in [an earlier fix](core2-second-reopening-starts-empty.md).

**How it showed.** A group is reopened, its disks are copied, and the groups are doubled. The copies are put back, and the next reopening started empty, though each had every push.

**Cause.** A folder shows that it follows the last reopening by their count, which is the sum of all groups' lineages. A doubling doubles that.

**Fix.** The folder also says after how many doublings it counted.

**Cost.** A copy that `b598997d` wrote proves nothing, and is set aside if it is old.

**Test.** `TestADiskFollowsTheReopeningsThatItHeededBeforeADoubling`.
