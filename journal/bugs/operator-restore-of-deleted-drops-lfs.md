# A restore over a deleted repository dropped its later files and its locks

State: fixed.

**Found by** an outside tester, with `operator-restore-of-deleted-drops-lfs`. A second tester saw `import --force` do the same to an unfinished restore.

**Cause.** Those paths did not carry the tables.

**Fix.** The gateway keeps each table that the repository has, in the entry that replaces it. See [Tables and files in the tools](../tables-and-files-in-the-tools.md).

**Cost.** None of its own.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/deleted`.
