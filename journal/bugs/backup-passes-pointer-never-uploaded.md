# `backup` exits 0 for a pointer whose file of Git LFS was never uploaded

State: open.

The author of the backup of files named it.

**How it shows.** Someone pushes a pointer without its file. `backup` saves every file that the cluster has, and exits 0. A clone of the restored repository lacks that file, as a clone of the original does.

**Why it has no fix.** No run can save bytes that the cluster has never had, so only the exit status could change.

| Option, none of them built | Why not |
|---|---|
| Exit 1 | Any writer could fail every night's run, until that repository's history is rewritten. A real failure would be lost among those. Each run would also walk the whole history of every repository that has changed |
| Refuse the push | Repositories with an `lfs_url` have such pointers by design, and so do those that keep a pointer as test data. Every push would have to read its blobs |

A file that was confirmed and then lost does fail the run.

**Test.** `TestOrdinaryMistakesDestroyNothing/no-upload` in `test/backup`, which is expected to fail.
