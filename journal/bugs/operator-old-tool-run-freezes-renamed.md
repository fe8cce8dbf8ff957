# One run of 0.7.0 stopped the backups of renamed repositories

State: fixed.

**Found by** an outside tester, with `operator-old-tool-run-freezes-renamed`. Later runs failed for them, and a restore brought a stale state.

**Cause.** That release wrote a second folder under the present name, and a draft with that name in the true one.

**Fix.** A run removes the draft, and marks the second folder once the true one has caught up, which their generation proves. The gateway now redirects that release too.

**Cost.** The second folder stays until `--keep-deleted` removes it.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/misfiled`.
