# With landing on, the records of all deleted branches were in memory at once

State: fixed. Refills and moves need level 11 for that, and backups and copies between regions level 12.

**Found by** the second independent test of landing. After a million deleted branches, `verify` of a repository with three commits took a node with a budget of 128 MiB to 632 MiB.

**Cause.** A deleted branch keeps a record of its last commits, which protects a later branch of that name. Nothing removes those records, and whatever checked or copied them decoded them all at once.

**Fix.** Each of those now takes them in pages.
- `EachRewinds` sums the digest one record at a time, and a snapshot's sender passes them on as it goes. A listing of references no longer reads them.
- A snapshot's receiver writes them to a table of their own, 4 MiB at a time. The write that installs the snapshot checks that table's digest, and puts it in use.
- A backup with over 4 MiB of them writes a `.rewinds` file. Later manifests hold only the records that differ from it, until those are 4 MiB too.
- A restore, and the gateway that puts its stage in place, compare the two sorted lists page by page.
- A primary sends 8 MiB at a time. The follower has them all in its `spool` before its first write, so that a lost link cannot leave the copy unfinished.

With 150,000 records of 670 bytes, on a very busy machine, the peak resident memory in one run was:

| MiB | `bbd1f11f` | Now |
|---|---|---|
| `quorate backup` | 1,747 | 68 |
| `quorate restore` | 1,091 | 66 |
| The gateway of that restore | 660 | 484 |
| A new follower's gateway | 762 | 481 |
| Its primary's gateway, which had reached 451 before | 754 | 513 |

**Wrong guesses.** To drop the records would let their commits land again, and to fold them into one date would refuse old commits on every new branch.

**Cost.** The records still take disk space without a bound. A refill that is cut short leaves its table until the next copy or a purge.
Each save reads the `.rewinds` file. An earlier release [refuses the manifest that names it](backup11-old-release-drops-rewinds-file.md). A backup that an earlier release made is still read whole.

**Tests.** `TestTheRecordsOfDeletedBranchesAreNotAllInMemoryAtOnce`, `TestTheReceiverOfASnapshotHoldsFewRecordsOfDeletedBranches`, `TestRecordsThatAreAddedAheadShowOnlyWithTheirSnapshot`,
`TestABackupHoldsFewRecordsOfDeletedBranches`, `TestRecordsOfDeletedBranchesGoToAFileBesideTheManifest`, `TestTheRecordsOfDeletedBranchesCrossInPages` and `TestAFailback/many-deleted-branches`. No test bounds the memory of a restore's gateway.
