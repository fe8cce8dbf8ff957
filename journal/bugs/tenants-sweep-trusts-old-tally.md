# A sweep deleted files that another cluster had restored since its tally

State: fixed.

**Found by** an outside tester, with `tenants-sweep-trusts-old-tally`. The other cluster answered 410.

**Cause.** A restore relied on a key that its own cluster had agreed to delete.

**Fix.** A key in any tally is condemned, and the file gets another. See [Proof for deleting an LFS file](../proof-for-deleting-lfs-files.md).

**Cost.** As there.

**Test.** `TestASweepDeletesNoFileThatAnotherClusterHasRestoredSinceItsTally`.
