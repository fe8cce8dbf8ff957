# An idle gateway told a `from` of 100 updates `busy` on every retry

State: fixed.

**Found by** the independent test of clients, with `memory_bytes` of 256 MiB and commits of 1.5 KB.

**Cause.** The call reads 256 commits for each update and keeps only their ids, but paid for all those answers until it ended.

**Fix.** It gives each answer's memory back before the next, and [closes it](clients5-from-leaks-spool.md).

**Cost.** None.

**Test.** `TestBringingManyCommitsHoldsOneLogAtATime`.
