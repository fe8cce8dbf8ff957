# A switch in one of two clusters that have removed each other stops the other

State: open. Found by the independent test of the fixes to removals.

**How it showed.** A removed follower was promoted, and each side then removed the other. After a switch and a failback on one side, the other refused clients until it repeated its removal. After a switch on the other side, the first became a removed follower that could not be promoted. `bbd1f11f` fails both in other ways, though there a restart lets the latter be forced.

**Cause.** The side that removed the other only once keeps its addresses. The two still share a key, so each takes the other's later term for its own.

**Fix.** None was tried. [The check that does this](geo10-old-primary-that-removed-successor-serves-on.md) is kept, as its bug let two primaries acknowledge writes.

**Cost.** None, as nothing was changed.

**Test.** The last step of `TestRemovingARegionAgainChoosesAgainstItsPromotion` is expected to fail.
