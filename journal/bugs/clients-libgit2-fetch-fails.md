# Libgit2 could not take a large fetch

State: fixed.

**Found by** the independent test of clients. The fetch failed with `missing delta bases`, or looped until memory ran out.

**Cause.** [Deltas came before their bases](clients-fetch-duplicate-base.md). Libgit2 takes the base of the first unresolved delta for one of its own objects.

**Fix.** Bases come first.

**Cost.** None beyond that fix's.

**Tests.** `TestOtherClients` for libgit2 and JGit, and the same steps with go-git.
