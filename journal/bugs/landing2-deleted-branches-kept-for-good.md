# With landing on, every deleted branch is remembered for good

State: open. It is fixed for `verify`, the scrub, long listings of references and, from level 11, refills and moves. It is not for backups, restores or copies between regions.

**Found by** the second independent test of landing. After a million deleted branches, `verify` of a repository with three commits took a node with a budget of 128 MiB to 632 MiB.

**Cause.** A deleted branch keeps a record of its last commits, which protects a later branch of that name. Nothing removes those records, and `allRewinds` decoded them all at once.

**Fix so far.** `EachRewinds` sums the digest one record at a time, and a snapshot's sender passes them on as it goes. A listing of references no longer reads them.
A snapshot's receiver writes them to a table of their own, 4 MiB at a time. The write that installs the snapshot checks that table's digest, and puts it in use.
A copy that is cut short leaves its table until the next copy or a purge.

**What is open.** The records take disk space without a bound. A backup has them all in one manifest, and a copy between regions in one message, so each needs another format to hold fewer.
To drop them would let their commits land again, and to fold them into one date would refuse old commits on every new branch.

**Tests.** `TestTheRecordsOfDeletedBranchesAreNotAllInMemoryAtOnce`, `TestTheReceiverOfASnapshotHoldsFewRecordsOfDeletedBranches` and `TestRecordsThatAreAddedAheadShowOnlyWithTheirSnapshot`.
`TestABackupHoldsFewRecordsOfDeletedBranches` is expected to fail.
