# An import by 0.7.0 deleted a repository's tables

State: fixed.

**Found by** an outside tester, with `operator-old-import-wipes-lfs`. Every file got 404, and every lock was gone.

**Cause.** Any request with `Quorate-Transfer` could write tables, and that release deletes what its source lacks.

**Fix.** A tool may write a table only in a stage. See [Tables and files in the tools](../tables-and-files-in-the-tools.md).

**Cost.** That release's import fails for a repository with tables.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/mirror`.
