# Small edits of a large file took a repository to six times its quota

State: fixed.

**Found by** the independent test of storage. Seven packs of 2 KB each added 40 MB.

**Cause.** A staged pack is stored with a whole copy of each base, and the quota counted the bytes that were sent.

**Fix.** The nodes say what a staged pack takes with its bases and its index. The gateway checks the quota again with that, and the coordinator counts it.

Storing only the deltas was considered. It would not help a larger pack, and the base is added anyway when a thin pack is completed.
A pack counts as it was sent if every node of the majority lacks one of its bases when it is staged.

**Cost.** A small edit of a large file needs room for that file under the quota. A large push to a repository with a quota reads its size twice.

**Tests.** `TestAQuotaCountsTheBasesThatAreStoredWithSmallEditsOfALargeFile`.
