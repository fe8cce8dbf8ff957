# After a pull from far behind was pushed, landings were refused as too old

State: fixed from level 11.

**Found by** a test written for a lead: landings had once been refused after the plain push of a merge.

**How it showed.** Somebody over 1,000 commits behind ran `git pull` and pushed. A landing on the tip from just before was then told that its base was over 50,000 commits old. A rebase helped.

**Cause.** Such a merge has the branch as its second parent. A landing looked for its base only among the branch's first parents.

**Fix.** Before it is refused, a landing looks for a merge that reaches one of its first parents. It compares its commits with all that this merge has gained since that base, and with what came after it.

**Cost.** Such a landing reads, in its turn, back to where the merge's first parent began, up to 50,000 commits. On a branch with merges, a refusal from beyond the limit may read 100,000 more.

**Tests.** `TestALandingGoesOnAfterAPullFromFarBehind` and `TestAfterAPullFromFarBehindNoCommitOfTheBranchIsReplayed`.
