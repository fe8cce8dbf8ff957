# The first read of a long history passed the memory budget

State: fixed.

**Found by** the work on [a long history that left Git no room](long-history-crowds-out-git.md), on real processes.

**How it showed.** A repository has a million commits and no commit-graph, as Git lacked the memory to write one. The first read of its log took a node's heap to 666 MB for a while, under a `memory_bytes` of 256 MiB.

**Cause.** `History.Add` kept a large frame for each commit down to the root, and held that stack while it filled a list and a map. Together they took 365 bytes a commit, without the garbage. The history was compacted only after the read.

**Fix.** Commits go straight into a commit-graph's rows, with a hash table of four bytes a slot. The stack takes 89 bytes a commit. Both are in blocks, so neither is copied as it grows, and the stack gives its memory back as the rows take it. Nothing is left to compact.
On real processes with that budget, the node's anonymous memory peaked at 187 MiB, where bbd1f11f's reached 601 MiB (one run each).

**Cost.** Such a history keeps 6 to 8 bytes a commit more than a compacted one did, for its hash table.

**Tests.** `TestTheFirstReadOfALongHistoryKeepsToTheBudget`, `TestReadersShareAHistoryWhileItGrows`, and `TestALongHistoryWithoutACommitGraphTakesNoMoreMemoryThanOne`, which now compares with Git's own file.
