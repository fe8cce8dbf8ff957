# A restore panicked on an empty state

State: fixed.

**Found by** an outside tester, with `operator-restore-panics-on-empty-state`. No other repository came back.

**Cause.** The tool added the present tables to a nil map.

**Fix.** It no longer carries tables. See [Tables and files in the tools](../tables-and-files-in-the-tools.md).

**Cost.** None.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/empty`.
