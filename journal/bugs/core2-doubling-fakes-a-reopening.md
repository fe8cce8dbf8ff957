# A doubling told the feed's readers of a reopening

State: fixed. Found by the second independent test of the core.

**How it showed.** In a cluster that had ever had a reopening, a doubling gave every cursor a 410.

**Cause.** A cursor keeps a sum over all groups that rises with each reopening. Both halves of a group inherit its part.

**Fix.** A cursor also keeps the count of doublings, and the sums are compared at the same count.

**What failed, or was set aside.** A sum that ignores doublings would be lower than that in the cursors of a cluster that has doubled, and those would miss a real reopening.

**Cost.** A cursor is two bytes longer.

**Test.** `TestADoublingIsNoReopening`.
