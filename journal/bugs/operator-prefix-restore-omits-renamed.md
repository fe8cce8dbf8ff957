# A repository that was renamed during a backup was restored by neither prefix

State: fixed.

**Found by** an outside tester, with `operator-prefix-restore-omits-renamed`. Both restores exited 0.

**Cause.** The prefix had to match both the catalog's name and the manifest's.

**Fix.** Only the manifest's counts, and each run amends the catalog by it.

**Cost.** A restore of a prefix reads the latest manifest of every folder.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/in-turn`.
