# A gateway whose share was not mounted confirmed uploads

State: fixed.

**Found by** an outside tester, with `known-unmounted-lfs-folder-loses-uploads`. The file lay beneath the mount point, every gateway answered 410, and `status` was healthy.

**Cause.** Nothing tied a store to its cluster.

**Fix.** A store has a mark, which control records. See [The identity of an LFS store](../lfs-store-identity.md).

**Cost.** One look at the mark for each upload and each batch of uploads. A cluster's first upload needs control.

**Test.** `TestAGatewayConfirmsUploadsOnlyWhileItHasTheClustersStore`, `TestNoFirstUploadIsTakenWhileGatewaysHaveDifferentStores`, `TestOnlyTheOperatorReplacesAStoreThatIsLost`, and `TestFilesOfLFSAreServedThroughAnUpgradeAndBackAndNoUploadGoesBeneathAMountPoint`.
