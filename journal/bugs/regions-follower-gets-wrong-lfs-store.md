# `--follow` gave a follower another LFS store than its primary used

State: fixed.

**Found by** an outside tester, with `regions-follower-gets-wrong-lfs-store`. Downloads got 410, and after a switch uploads went to the other store.

**Cause.** It read `plan.json`, and not the gateways' files.

**Fix.** It reads those files. Regions share the record of the mark, so a follower with another store refuses uploads, and both regions' `status` say so. See [The identity of an LFS store](../lfs-store-identity.md).

**Cost.** A follower with no `lfs_store` is no longer healthy once its primary has files.

**Test.** `TestAFollowerGetsTheStoreOfItsPrimarysGatewaysAndSaysIfItLacksIt`.
