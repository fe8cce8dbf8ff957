# An import at an old name overwrote the new owner's repository

State: fixed.

**Found by** an outside tester, with `user-import-at-old-name-overwrites-new-owner`. It exited 0 and never named the new owner. `repo restore` and `restore --force` wrote through an old name too.

**Cause.** The gateway spared requests with `Quorate-Transfer` the redirect, and the tools did not compare names.

**Fix.** The gateway refuses a tool's write at a former name, whatever its release, and the tools say so before they begin. See [Names in the tools](../names-in-the-tools.md).

**Cost.** `restore` no longer takes a stored or former name.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/former` and `earlier-tool`.
