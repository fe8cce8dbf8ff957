# The first read of a long history passes the memory budget

State: open. No fix has been tried.

**Found by** the work on [a long history that left Git no room](long-history-crowds-out-git.md), on real processes.

**How it shows.** A repository has a million commits and no commit-graph, as Git lacked the memory to write one. The first read of its log took a node's heap to 666 MB for a while, under a `memory_bytes` of 256 MiB. By the code it does so again after a restart, or once the cache has dropped that history.

**Cause.** `History.Add` keeps a frame on its stack for each commit down to the root, and holds that stack while it fills its list and its map. Together they take 365 bytes a commit, without the garbage. The history is compacted only after the read.

**A fix needs** to build the commit-graph's tables as it reads, with a smaller stack or one in a scratch file.

**Test.** `TestTheFirstReadOfALongHistoryKeepsToTheBudget`, which is expected to fail. It reads 50,000 commits, against their share of that budget.
