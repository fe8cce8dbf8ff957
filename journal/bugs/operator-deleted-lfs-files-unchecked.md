# No run checked the files of a purged repository

State: fixed.

**Found by** an outside tester, with `operator-deleted-lfs-files-unchecked`. Damage to the only copy went unnamed.

**Cause.** Only the cluster's listing led to files.

**Fix.** A run reads the saved table of each repository that the cluster lacks, and of each earlier generation.

**Cost.** Those with a table are unbundled in each run, once for each distinct table. `--quick` skips it.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/purged`.
