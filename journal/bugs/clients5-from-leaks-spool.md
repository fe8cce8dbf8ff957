# Each `POST refs` with `from` kept a part of the spool

State: fixed.

**Found by** the independent test of clients. After a hundred such calls a spool of 64 MiB was used up, and a clone died with its node.

**Cause.** The call reads the log of each new value. If that came on a stream, its reader was never closed. All those logs also counted against the request's memory at once.

**Fix.** Each is closed, and its memory given back. The other callers close theirs.

**Cost.** None.

**Test.** `TestBringingACommitOutlastsAPrune`, whose helper now requires that every answer is closed.
