# An amended copy of a commit had its landing acknowledged and dropped

State: fixed.

**Found by** the independent test of a forge's work. A commit landed on one branch. Somebody amended one file out of the result and pushed that to `main`. The commit's own landing on `main` was acknowledged, with no word of a skip, and the file never came.

**Cause.** `git commit --amend` keeps the `landed-from` header, and any commit with that header stood for its origin. If it named the head, it stood for every commit below too.

**Fix.** From version 9 of the rules, `isReplay` replays the origin on that commit's parent, and believes the header only if the trees are equal. Every commit of the push needs its own proof, and each skip is told.
Ignoring the header would have undone reverts in forks and imports, which have no rows.

**Until level 9 is finalized** replicas vote as `5331d214` does. A new gateway then refuses a landing that changed nothing, unless a row shows that it landed.
A landing that drops one commit and adds another is still acknowledged then, and names the skip.

**Cost.** One more merge for each commit that a header names and no row does.

**Tests.** `TestAnAmendedCopyDoesNotStandForItsOrigin`, `TestAReplayOfTheHeadDoesNotStandForTheCommitsBelowIt` and `TestNoLandingIsAcknowledgedWithoutItsChangeDuringAnUpgrade`.
`TestMisleadingLandingsGiveTheTreeOfGitRebaseOrAreRefused` holds random landings to `git rebase`, and `-seeds` makes it longer. With `-rules 8` it failed for 20 seeds of 20.
