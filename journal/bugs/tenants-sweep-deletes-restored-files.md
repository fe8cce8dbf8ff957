# A paused sweep deleted files that a restore had just confirmed

State: fixed.

**Found by** an outside tester, with `tenants-sweep-deletes-restored-files`. 2,994 of 3,000 files went after the restore had exited 0.

**Cause.** A sweep acted on a census of any age, and a restore brings back rows for old keys.

**Fix.** See [Proof for deleting an LFS file](../proof-for-deleting-lfs-files.md).

**Cost.** A second census before a deletion. A restore uploads again the files that sweeps have counted.

**Test.** `TestASweepThatWasPausedDeletesNoFileThatARestoreHasConfirmed`.
