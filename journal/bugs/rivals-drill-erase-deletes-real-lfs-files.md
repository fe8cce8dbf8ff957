# An erase at a drill on copied disks deleted the real cluster's files

State: fixed.

**Found by** an outside tester, with `rivals-drill-erase-deletes-real-lfs-files`. The real cluster answered 410.

**Cause.** Clusters were told apart by an id that a copy has too.

**Fix.** Running gateways show random names in the store. See [Proof for deleting an LFS file](../proof-for-deleting-lfs-files.md), which also has the one case that cannot be told.

**Cost.** A deletion waits until its gateway's name is 7 s old. A write to control at each start of a gateway, in a cluster that has files.

**Test.** `TestAClusterOnCopiedDisksDeletesNothing` and `TestARunningGatewayShowsItselfToACopyThatKnowsItsName`.
