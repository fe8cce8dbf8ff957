# One long history made every archive and merge `busy`

State: fixed.

**Found by** following up heaps of 360 MB under a `memory_bytes` of 256 MiB, and shown on real processes.

**How it showed.** A repository of a million commits had its log read on all three nodes. Another repository's archives then got 503. By the code that lasts until the first has not been read for two to four minutes.

**Cause.** Git had lacked the memory to write a commit-graph. The node read the commits instead, and kept 208 bytes for each, three times what the manual says. That filled the heap, and [such a node runs no Git](git-passes-a-full-budget.md).

**Fix.** A history that is too large for the cache, and mostly outside a commit-graph, is rewritten into a commit-graph's tables: 56 bytes a commit with SHA-1. The heaps fell from about 300 MB to about 100 MB, and the archives were served.

**Wrong guess.** That load leaves the heap full. At 1,021 pushes and 5,107 reads a second on 3,000 repositories, such a node's heap was 130 to 177 MB, and no blame failed.

**Not taken.** To drop the history when Git lacks room would have its next reader load it again, which took 12 s.

**Limits.** [The first read of that history](first-read-of-long-history-passes-budget.md) still took the heap to 666 MB for a while. Its fix builds those tables during the read, and has replaced the rewriting. A graph that fills the budget even so needs a larger `memory_bytes`.

**Cost.** One sort of the commits, each time that such a history has doubled.

**Test.** `TestALongHistoryWithoutACommitGraphTakesNoMoreMemoryThanOne`.
