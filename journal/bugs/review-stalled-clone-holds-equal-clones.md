# A stalled clone held up equal clones when the spool was full

State: fixed.

**Found by** the independent review of the gateway. Of four equal clones one stopped reading, and the others got no further byte.

**Cause.** An answer that does not fit goes at the speed of its slowest reader, and kept all that had joined.

**Fix.** It keeps one. The others have sent their clients nothing yet, and each asks the node for a stream of its own. [A node's own cache](full-node-cache-ties-equal-clones.md) had the same fault.

**Cost.** Such a pack crosses from the node once for each client.

**Test.** `TestAStalledCloneHoldsUpNoEqualOneWhenTheSpoolIsFull`.
