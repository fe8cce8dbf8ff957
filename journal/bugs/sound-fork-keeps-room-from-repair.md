# A sound fork kept the room that its parent's repair needed

State: fixed.

**Found by** the work on [the same for a damaged fork](fork-keeps-room-from-repair.md).

**How it showed.** A repository was larger than its disk's free space, and was damaged in a file that a fork did not share. Its repair failed with `the disk is full`.

**Cause.** A damaged replica drops all its packs, and a parent is copied whole. The fork's links keep the old packs' room.

**Fix.** The parent now links back to its own packs in the fork that shares most, once their checksums have passed, and fetches the rest.
Purges rely on a repository never taking back what it has destroyed. So it does this only if it still listed one of those packs, which no prune would have left, and no purge is due in either.

**Cost.** One more pass over the shared files. A parent that takes back less than half of itself still copies all of a peer's files.

**Tests.** `TestAParentsRepairNeedsNoRoomForThePacksThatItsForkKeeps` and `TestAParentTakesBackNoPackFromBeforeItsLastRepack`.
