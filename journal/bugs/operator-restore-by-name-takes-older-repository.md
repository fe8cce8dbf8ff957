# A restore by name brought the older of two repositories

State: fixed.

**Found by** an outside tester, with `operator-restore-by-name-takes-older-repository`. It exited 0.

**Cause.** Among deleted repositories of one name, the folder's name decided.

**Fix.** The one that was deleted last is taken. See [Names in the tools](../names-in-the-tools.md).

**Cost.** To restore the older, remove the later one's folder in a copy of the backup.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/reused`.
