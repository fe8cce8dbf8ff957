# A restore by name overwrote another owner's repository

State: fixed.

**Found by** an outside tester, with `operator-restore-by-name-overwrites-another`. It exited 0 and took an unsaved push off that repository.

**Cause.** `--follow` never cleared a name in the catalog, and the restore believed the catalog.

**Fix.** Only a manifest says what a repository was called, and the job checks the name again. See [Names in the tools](../names-in-the-tools.md).

**Cost.** To restore a deleted repository by name, every manifest is read.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/stale-hint`.
