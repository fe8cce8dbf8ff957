# A refilled node vouched for rights that it had lost

State: fixed. Found by the independent test of the fixes to rights. `bbd1f11f` has it too.

**How it showed.** A machine was restored with an empty data folder and its member of control. Nodes that had missed a revocation refilled it, and the three confirmed the old rights. That took five replicas, or `--trust-disks`.

**Cause.** Holding a group made a disk count, though a refill needs only a majority of that group, and brings no rights.

**Fix.** A node whose disk has a new id counts on no peer that it has not read, and `--trust-disks` does not end that wait. Its state folder says so until it has read a verified control.

**Wrong guess.** That knowing it until the next start was enough. A second test restarted the node, and the token pushed.

**Cost.** None beyond [its sibling's](record11-peers-visit-ends-wait-without-rights.md).

**Test.** `TestARefilledNodeCountsOnNoPeerThatItHasNotRead` and `TestARefilledNodeStillWaitsForRightsAfterARestart`.
