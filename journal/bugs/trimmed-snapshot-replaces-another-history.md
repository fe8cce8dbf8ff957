# A snapshot whose history was trimmed replaced another history without a copy

State: fixed. Found by reading the design of [suspected replicas](../suspected-replicas.md).

**How it showed.** After a wrong `nodes trust`, one node has pushes that the others went on without. If it stays away for longer than `history`, whichever side has the lower position takes the other's snapshot, and its own acknowledged pushes vanish with no copy and no alarm. A test of the store shows it. It has not been seen on real processes.

**Cause.** A snapshot is compared with the replica's history by the entry that follows the replica's last. With that entry trimmed, the snapshot was taken on one peer's word.

**Fix.** Two histories can only come of an operator's word. So after one, a replica keeps its references under `aside/` before it installs a snapshot that does not reach back to them, and `status` names the copy.

**What failed, or was set aside.** Asking a majority proves nothing here, as no member has the entry any more. Having the one node that is ahead of a majority give way is wrong too: beside a disk that was put back and a member that was long away, it is the only true copy. So the higher position still wins, and an operator merges the other.

**Cost.** In a cluster that has had a `nodes trust`, a node that returns after more than `history` may keep copies from which nothing is missing.

**Test.** `TestReferencesThatASnapshotMayLeaveOutAreKeptAfterAnOperatorsWord`.
