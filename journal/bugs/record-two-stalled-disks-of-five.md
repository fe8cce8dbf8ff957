# Two stalled disks of five stopped three sound replicas

State: fixed. Found by the independent check of clients' records.

**How it showed.** From the fifth second of the stall, every push to a group that a stalled node coordinated was told `no quorum`.

**Cause.** Two of a sound node's four peers were stalled, and it took the higher middle value for the median. So it found neither slow, and stayed loyal. But it declared them absent, and then acknowledged nothing to them.

**Fix.** Disks go by the lower middle value. A replica also says when it abstains for that reason, so that the coordinator [offers its group](record-two-half-cut-nodes-of-five.md).

**Cost.** If exactly half of a process's peers have disks that take twice as long and 50 ms more, it now calls them slow.

**Test.** `TestHalfOfThePeersMayHaveStalledDisks`, and `TestScenariosOfAFaultyMinority`.
