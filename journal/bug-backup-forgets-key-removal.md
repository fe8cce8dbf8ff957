# A backup of the other cluster erases a key's removal from the folder

State: open. Found by the independent test of the fixes. No fix was tried yet. A sibling of [a fixed bug](bug-restore-keeps-removed-key.md).

**How it shows.** An SSH key is removed on the standby, whose backup records that. The first cluster is backed up into the same folder before it has had a restore of everything, as after a failback by `--prefix`. The folder loses the removal and lists the key. A later `restore --force` exits 0, and the key is valid in the first cluster.

**Cause.** `saveAccess` deletes the entry in `RemovedAt` of every key that the cluster has, even if the cluster's row is older than the removal. It does not have the row's time.

**Proposed fix.** Keep the removal unless the cluster's row is newer. `DeleteOlder` already spares a key that was added since. One fix can cover [a related bug](bug-standby-keeps-narrowed-key.md) too.

**Test.** `TestABackupOfTheOtherClusterKeepsTheRemovalOfAKey`, an expected failure.
