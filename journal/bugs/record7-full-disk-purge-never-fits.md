# A purge did not free a disk whose missed entries were larger than its free space

State: fixed. Found by the independent test of the core.

**How it showed.** With 8 MiB free and 22 MB of entries missed, the node hit `ENOSPC` three times a second, and kept the purged packs.

**Cause.** Only the entries before the last 32 MiB could be skipped, and the store asked for room for none of those that it wrote.

**Fix.** The store asks for their size. If they do not fit above the reserve, a snapshot that brings a purge keeps only the last 256 KiB of them.

**Cost.** Such a replica has a shorter history than before, so it may abstain on keyed writes for a day.

**Test.** `TestAPurgeLeavesAFullReplicaNeitherALongHistoryNorACopy`, with the default window.
