# A node that lagged during a family's restore kept its objects twice

State: fixed.

**Found by** `TestARestoredForkIsAForkAgainEvenWithoutItsParent`, once in three full runs. With eight runs at once on six cores, some node had two copies in 14 runs of 16.

**Cause.** A node got the same pack both with a push and by repair, and listed both. The two files had the same size and different inodes. Routine merges leave large packs alone, so both stayed.

**Fix.** A new pack takes the place of a listed one with the same checksum. To skip the new one would be wrong, as a prune that is under way drops the old.
A pack from a peer is merged with one of about its size that has most of a sample of its objects: `TestObjectsThatARepairAndAPushHaveBothBroughtAreMerged`.

**Cost.** A pack that is replaced gets its indexes again.

**Tests.** `TestAPackThatComesTwiceIsKeptOnce`. The test that found it no longer repacks the parent first.
