# A fetch of 300 KB put a former file of 900 MB on the heap

State: fixed.

**Found by** the independent test of storage, with a budget of 128 MiB.

**Cause.** To try a delta, the writer read the file's former version whole, whatever its size.

**Fix.** A base is loaded only if it has at most 16 MiB, or twice the size of the new version. A large one is a mapped scratch file, and the search for a delta has a bounded table.

**Cost.** A file that shrinks to under half of a large one is sent whole.

**Tests.** `TestALargeFileStaysOffTheHeapAsAnEntryAndAsAFormerVersion`.
