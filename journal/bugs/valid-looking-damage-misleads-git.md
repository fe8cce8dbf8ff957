# Damage that Git does not notice gave wrong patches, blames and archives

State: fixed.

**Found by** reading, beside [the damage that Git does notice](storage2-one-bit-gives-false-404-and-wrong-reads.md), and then shown in a store.

**How it showed.** A delta whose base had turned into another file of the same size gave a patch and an archive with no error. So did a wrong size in an entry's header, for a blame across a rename.

**Cause.** Stock Git hashes nothing that it reads. The packs were checked only if it complained, and large indexes only now and then.

**Fix.** Git lists the entries that it unpacks, through `GIT_TRACE_PACK_ACCESS`. Once it has ended, the node hashes all indexes, and checks those entries and their bases against the indexes' CRCs.
It hashes a whole pack if that has under 4 MiB, if Git used much of it, or for an archive of over 32 MiB, as Git does not list what it streams.
Nor does Git list a file of which it reads only the size, so the node hashes the candidates for renames, and the files that are binary for their size.

**Not taken.** To hash every pack would make each patch cost as much as its repository. To have two replicas agree would fail beside different versions of Git, and for archives.

That check of sizes had gaps, which are [fixed since](wrong-size-hides-a-rename.md).

**Cost.** Not measured. Each read that runs Git hashes the indexes, whatever their size, and inflates a second time what Git has read.

**Test.** `TestAnEntryThatBecomesAnotherValidOneMisleadsNoRead`.
