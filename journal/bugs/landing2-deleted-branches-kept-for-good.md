# With landing on, every deleted branch is remembered for good

State: open. It is fixed for `verify`, the scrub, long listings of references and the sender of a snapshot. It is not for a snapshot's receiver, backups or copies between regions.

**Found by** the second independent test of landing. After a million deleted branches, `verify` of a repository with three commits took a node with a budget of 128 MiB to 632 MiB.

**Cause.** A deleted branch keeps a record of its last commits, which protects a later branch of that name. Nothing removes those records, and `allRewinds` decoded them all at once.

**Fix so far.** `EachRewinds` sums the digest one record at a time, and a snapshot's sender passes them on as it goes. A listing of references no longer reads them.

**What is open.** The records take disk space without a bound, and the node that receives a snapshot in a refill or a move has them all in memory, as it has all references.
To fold old ones into one date needs a rule that all replicas apply alike, and a way to say so to followers and backups. It would also refuse old commits on every new branch. That has not been tried.
To drop them would let their commits land again. A receiver installs them with the references in one atomic write, so it would need to store them ahead under keys of their own.

**Tests.** `TestTheRecordsOfDeletedBranchesAreNotAllInMemoryAtOnce`, and `TestTheReceiverOfASnapshotHoldsFewRecordsOfDeletedBranches`, which is expected to fail.
