# After a run of 0.7.0, backups and restores skipped a repository's files

State: fixed.

**Found by** an outside tester, with `operator-old-tool-run-loses-lfs-files`. All exited 0.

**Cause.** They went by a field of the manifest that 0.7.0 did not write.

**Fix.** A backup asks the cluster for the table, and a restore reads it from the saved references.

**Cost.** One more request for each unchanged repository without a table. On a loaded machine, three runs over 201 unchanged repositories took 464 to 637 ms, against 555 to 603 with 0.8.0.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/unflagged`.
