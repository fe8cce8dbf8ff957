# An import wanted a file for a pointer of size 0

State: fixed.

**Found by** an outside tester, with `public-import-wants-empty-lfs-file`. It failed for a source that was whole.

**Cause.** Git LFS stores nothing for an empty file.

**Fix.** The import skips such pointers.

**Cost.** None.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/path`.
