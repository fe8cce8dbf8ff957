# A killed backup's part of a large file stayed for good

State: fixed.

**Found by** an outside tester, with `operator-killed-backup-leaves-lfs-parts`. It stayed in a bucket as an upload, and in a folder as a partial file.

**Cause.** Both were removed only in folders that a run claims, and files of Git LFS need no claim.

**Fix.** Each run looks for them under `@lfs/` too.

**Cost.** On a filesystem, a run lists those folders.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/parts`. Only the script covers a bucket.
