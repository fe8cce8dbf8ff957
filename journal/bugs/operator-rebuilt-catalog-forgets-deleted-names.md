# A rebuilt catalog hid deleted repositories that had been renamed

State: fixed.

**Found by** a tester of the operator's tools, with `operator-rebuilt-catalog-forgets-deleted-names`. A restore of their prefix exited 0 without them.

**Cause.** A restore went by the catalog's names.

**Fix.** It goes by the manifests. See [Names in the tools](../names-in-the-tools.md).

**Cost.** None of its own.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/stale-hint` and `in-turn`.
