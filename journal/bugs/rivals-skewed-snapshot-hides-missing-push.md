# A follower whose nodes were put back further than its control hid a missing push

State: fixed.

Found by an outside tester, with the script `rivals-skewed-snapshot-hides-missing-push`.

**How it showed.** It said `Healthy`, a planned switch to it said "Nothing was lost", and an acknowledged push left its branch.

**Cause.** Control's checkpoint of the feed was trusted, and nodes report how far they have come only every three seconds.

**Fix.** A checkpoint counts only while a majority of every group has run without a restart. See [follower-epochs.md](../follower-epochs.md).

**Cost.** A follower compares all repositories after most of its nodes have restarted together, and is not healthy meanwhile. It works from level 14.

**Test.** `TestAFollowerWhoseNodesHaveRestartedTrustsNoCheckpoint` in `test/regions`. A first test put the nodes back for real, and showed the lost push without the fix. It was replaced, as on a busy machine control noticed the old disk ten times on end. `TestAnEpochEndsOnlyIfNoMajorityRanThroughout` has the rule.
