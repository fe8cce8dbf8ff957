# A fork with a later file of Git LFS could not be restored

State: fixed.

**Found by** an outside tester, with `operator-fork-with-lfs-cannot-be-restored`. It failed with `bad object`. A second tester saw that for a repository with over `max_updates` references.

**Cause.** The tool looked for the present tables' commits in the backup.

**Fix.** It no longer carries tables. See [Tables and files in the tools](../tables-and-files-in-the-tools.md).

**Cost.** None.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/heavy-fork`.
