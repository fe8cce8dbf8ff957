# `regions unsent` listed pushes that had crossed, and not those that were lost

State: fixed.

**Found by** the fifth independent test of regions. A former primary followed its successor, and was ahead of the third region when that was forced. Its fork listed the pushes of its own time as the primary.

**Cause.** The list began after the entry from which the primary went on only if that was one of the region's own. Otherwise it began at the region's last promotion, or at its first entry. And it left out every `copy` event.

**Fix.** The fork records the last entry that the primary's history includes, by the proofs that decide on the fork. A primary that has used positions again is asked, in a binary search.
The list has the `copy` events that change references. They do not name the pusher, which a follower is not told. A fork that an earlier release made is listed as before.

**Cost.** Making a fork reads up to 1,000 entries, and asks a primary that was put back up to ten times more.

**Tests.** `TestEachRegionListsJustThePushesThatASwitchLost`, `TestAFollowerListsJustThePushesThatASnapshotLacks`.
