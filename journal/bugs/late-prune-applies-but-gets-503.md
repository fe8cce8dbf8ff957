# A prune that had applied got 503

State: fixed.

**Found by** an outside tester, with `late-prune-applies-but-gets-503`.

**How it showed.** A gateway was cut off just after a prune had committed. It answered 503, which says that nothing was written, and which a proxy may repeat.

**Cause.** Any failure of the prune's second step, which drops files of Git LFS, got that status.

**Fix.** It gets 504, which has the client send it again. That costs nothing.

**Test.** `TestAPruneThatHasAppliedIsNeverRefused`.
