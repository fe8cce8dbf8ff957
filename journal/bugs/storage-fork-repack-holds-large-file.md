# A fork's repack held a whole large file on the heap

State: fixed.

**Found by** the independent test of storage. All three replicas held a video of 330 MB, with a budget of 128 MiB.

**Cause.** The writer for few objects read each entry whole, to check it before it copied it.

**Fix.** An entry of over 256 KiB is copied in pieces and checked on the way. A first limit of 16 MiB was too high, as the writer holds a whole chain of deltas. After a mismatch the pack is never finished.

**Cost.** None.

**Tests.** `TestALargeFileStaysOffTheHeapAsAnEntryAndAsAFormerVersion` and `TestAChainOfLongDeltasStaysOffTheHeap`.
