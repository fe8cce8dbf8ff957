# A backup forgot a deleted repository whose folder was lost with the catalog

State: fixed.

**Found by** the fix for [a restore that left out a repository](user-restore-skips-lost-manifest.md). The run exited 0 while an undelete could still have saved it, and so did every later restore.

**Cause.** A run took a missing `@repositories.json` for an empty one.

**Fix.** If any other file has a checksum, the catalog was lost. The new one says so until a run has ended by failing for it, and a restore fails meanwhile. That run names the cluster's deleted repositories that have no folder.
So the loss is reported once, as that of a folder alone is. `--follow` writes the catalog before it saves anything, or a new backup could have looked like such a loss.

**Not taken.** A second copy of the catalog would also know the names that the cluster has forgotten. But it would lie beside the first, and the earlier release would leave it stale.

**Cost.** The first run after that file is lost or removed exits 1. A new backup writes its catalog once more.

**Tests.** `TestAnErrorIsNoAnswer/lost-both` and `TestFollowing/lost-catalog`.
