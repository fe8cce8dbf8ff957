# After a fast-forward to a branch that merged main, pushers sent that branch's history again

State: fixed. Found by the independent test of backups and clients. No release had it.

**How it showed.** A hotfix went to `main`, `main` was merged into `develop`, and `main` was fast-forwarded to that. A pusher who had all of `develop` until the merge sent 20 MiB for one line, and was refused as over quota.

**Cause.** The first fix for [a plain pull](clients10-pull-merge-makes-pushers-resend.md) left the first parent at a merge of the former tip. This merge has the same shape, but here the pushers have the first parent's side.

**Wrong guess.** That whoever has a commit of the first parent's side has the merge too. They may have it from another branch.

**Fix.** The list follows first parents again. From the first such merge on, a second list goes through the former tips, and the advertisement names both. She then sends 270 bytes.
The second list is a new field. The release before ignores it, and drops it at its next write. It could not share the first list, as that release takes all that follows a listed commit for its ancestors.

**Cost.** In such a repository, a push's advertisement names up to twice as many older commits, and a write to HEAD's branch reads its new commits twice.

**Tests.** `TestAncestorsNameBothSidesOfAMergeOfTheFormerTip` and `TestAFastForwardToABranchThatMergedTheTipListsThatBranch`.
