# After a failback, a backup marked a repository as deleted that nobody had deleted

State: fixed.

**Found by** the second independent test of regions. The repository had never crossed before a forced switch. A restore of everything then left it out, and exited 0.

**Cause.** The former primary drops such a repository with a tombstone, which looked like that of a purge.

**Fix.** Its description says `uncrossed`, and the backup leaves the repository as it is. A restore needs no `--force` for it.

**What is left.** The mark is worked out and not stored, so any write to the tombstone after its adoption ends it. That errs towards a real purge.

**Cost.** None.

**Test.** `TestABackupTakesNoRepositoryForDeletedThatNeverCrossed`.
