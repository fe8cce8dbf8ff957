# A restore leaves an SSH key its old rights, if the key was removed and added again with fewer

State: open. Found by the independent test of the fixes. No fix was tried yet. A sibling of [a fixed bug](bug-restore-keeps-removed-key.md).

**How it shows.** A standby is restored while a key has `write` on `*`. In the first cluster the key is removed, added again with `read` on `public`, and backed up. A `restore --force` of the standby exits 0 with no note, and the key still pushes to every repository there.
By reading, the same holds for a lowered scope, a failback and a certificate authority.

**Cause.** `saveAccess` deletes a present key's entry in `RemovedAt`, and `lackedBy` compares only fingerprints. So the restore sends neither the removal nor the newer row.

**Proposed fix.** Save each key's time of change, and let the newer row win, as the removal does. At least name the keys that differ. One fix can cover [a related bug](bug-backup-forgets-key-removal.md) too.

**Test.** `TestARestoreNarrowsAKeyThatWasAddedAgainWithFewerRights`, an expected failure.
