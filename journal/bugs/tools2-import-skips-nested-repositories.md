# An import left out a repository inside another's folder

State: fixed.

**Found by** the second independent test of the operator's tools. It exited 0.

**Cause.** The search ended at the first repository on a path.

**Fix.** It goes on in a bare repository, but for the folders that Git keeps there. A work tree is still not searched, as what it has inside is its contents.

**Cost.** One more listing for each repository.

**Test.** `TestRepositoriesInsideABareOneAreFound`.
