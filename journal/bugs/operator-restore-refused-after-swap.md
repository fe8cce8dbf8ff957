# A backup from before a swap of names could not be restored

State: fixed.

**Found by** an outside tester, with no script. The restore said that each might be another repository, and advised a rename to a name that was taken.

**Cause.** Only the list of former names showed that a rename came after the backup. A name is freed for a swap just by dropping out of that list.

**Fix.** If the list is full, it is enough that the repository's history goes on from the saved state, by the test that a backup uses to extend a chain.

**Cost.** One more request for such a repository. In another generation the restore is still refused.

**Test.** `TestABackupFromBeforeASwapOfNamesIsRestored`.
