# After a failback, a backup marked a repository as deleted that nobody had deleted

State: fixed.

**Found by** the second independent test of regions. The repository had never crossed before a forced switch. A restore of everything then left it out, and exited 0.

**Cause.** The former primary drops such a repository with a tombstone, which looked like that of a purge.

**Fix.** Its description says `uncrossed`, and the backup leaves the repository as it is. A restore needs no `--force` for it.

At first the mark was worked out and not stored, so the next switch ended it, as a later independent test of regions showed. From level 10 it is stored in the tombstone, and crosses with it. An older tombstone [keeps its shape when it is copied](regions6-unfinalized-tombstone-marks-backup-deleted.md).

**Cost.** None.

**Test.** `TestABackupTakesNoRepositoryForDeletedThatNeverCrossed`.
