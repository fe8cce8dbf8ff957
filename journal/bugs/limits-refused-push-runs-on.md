# A refused push kept nodes busy, and blocked all other pushes

State: fixed. Found by an outside tester, with `limits-refused-push-runs-on.sh`.

**How it showed.** 4,000 names of 1,500 folders each were told `no quorum`, and other tenants' pushes failed for long afterwards.

**Cause.** Nodes look up each folder of a new name, and no limit counted folders.

**Fix.** The gateway refuses a push whose different folders are longer together than `max_update_bytes`. A run on a node still cannot be cancelled, and the room for votes still has no share for each repository.

**Cost.** Such a push must be split.

**Test.** `TestNamesWithVeryManyFoldersAreOverTheLimit`.
