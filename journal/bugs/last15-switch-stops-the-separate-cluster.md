# A switch in one of two clusters that have removed each other stops the other

State: fixed. Found by the independent test of the fixes to removals.

**How it showed.** A removed follower was promoted, and each side then removed the other. After a switch and a failback on one side, the other refused clients until it repeated its removal. After a switch on the other side, the first became a removed follower that could not be promoted. `bbd1f11f` fails both in other ways, though there a restart lets the latter be forced.

**Cause.** The side that removed the other only once keeps its addresses. The two still share a key, so each takes the other's later term for its own.

**Fix.** A primary that is serving stops asking a removed region as soon as it finds that one serving too. A stranger whose term comes from a removed region's promotion is ignored.
See [Terms by ancestry](../terms-by-ancestry.md).

**Test.** `TestRemovingARegionAgainChoosesAgainstItsPromotion` has switches on both sides.
