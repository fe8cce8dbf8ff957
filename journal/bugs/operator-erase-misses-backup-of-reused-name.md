# An erase missed the backup of an earlier repository of that name

State: fixed.

**Found by** an outside tester, with `operator-erase-misses-backup-of-reused-name`. It exited 0.

**Cause.** It searched only the family of the repository that has the name now.

**Fix.** It searches every folder in which any state had the name. It also destroys the stage that a failed import left under the name before a rename took that.

**Cost.** It reads every manifest of the backup.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/erased` and `orphan`.
