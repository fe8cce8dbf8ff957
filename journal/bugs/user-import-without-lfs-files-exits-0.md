# An import of a path with none of its files exited 0

State: fixed.

**Found by** an outside tester, with `user-import-without-lfs-files-exits-0`. So did one that keeps them in `lfs.storage`.

**Cause.** An empty folder was taken for a repository without Git LFS.

**Fix.** Every run lists the pointers, and fails unless the cluster has their files or an `lfs_url` is set. It reads `lfs.storage`.

**Cost.** Each run walks the source's whole history.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/path`.
