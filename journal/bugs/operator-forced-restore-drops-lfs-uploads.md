# A forced restore dropped the files and locks that came while it ran

State: fixed.

**Found by** an outside tester, with `operator-forced-restore-drops-lfs-uploads`. It exited 0.

**Cause.** The tool copied the tables at its start, and the replacement moved them back.

**Fix.** The gateway keeps each table that the repository has, in the entry that replaces it. See [Tables and files in the tools](../tables-and-files-in-the-tools.md).

**Cost.** Through a gateway of 0.8.0, a restore over a repository with tables fails.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/staging`.
