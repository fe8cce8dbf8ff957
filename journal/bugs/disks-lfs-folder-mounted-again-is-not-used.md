# A gateway kept the LFS folder that it had first opened

State: fixed.

**Found by** an outside tester, with `disks-lfs-folder-mounted-again-is-not-used`. After a late mount it went on writing beneath the mount point.

**Cause.** The store kept one descriptor for good.

**Fix.** `bucket.Shared` opens the folder for each request.

**Cost.** One `open` and one `close` for each request.

**Test.** `TestAGatewayConfirmsUploadsOnlyWhileItHasTheClustersStore`.
