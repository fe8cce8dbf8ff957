# A doubling refused requests with every node up

State: fixed. Found by the independent test of the core.

**How it showed.** Six healthy nodes doubled 16,384 groups under a light load, and reads and writes were told `no quorum`.

**Cause.** Every node restarts at once, which takes longer than the three or four seconds that a request waits.

**Fix.** For 30 s after it has noticed a doubling, a gateway gives up no read or push for want of a quorum. Streams were [covered later](doubling-fails-transfers.md).

**What failed.** At first a push was still refused if its ballot ran out of time at a coordinator. It is now submitted again. On a machine with five times more work than cores, three of 10,187 requests were still refused, at the doubling to 131,072 groups. We did not find out whether that had outlasted the 30 s.

**Cost.** A real outage in those 30 s is reported only after them.

**Test.** `TestRequestsWaitOutADoubling`.
