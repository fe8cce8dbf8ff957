# After a plain `git pull` from far behind, other pushers sent the branch's history again

State: open. It is fixed unless the list of older commits is made afresh, as after a refill or a prune, or lacks the tip that was pulled.

**Found by** the independent test of clients. A pusher who was two commits behind sent 20 MiB for one line, and was refused as over quota until she fetched.

**Cause.** The older commits that an advertisement names were the tip's first parents. The merge of a pull has the branch as its second parent, so all that the branch had gained since the puller's base left the list.

**Fix.** At a merge of the tip that it had, a second list goes on through that tip, and both are named. She then sends 245 bytes.

**Wrong guess.** To name that side alone [broke the opposite case](backup11-back-merge-makes-pushers-resend.md), whose file has the cost.

**What is open.** With no earlier list, nothing says which parent was the branch, so it takes the first. That affects only pushers who have not fetched since the pull.
To take the parent with the later date would pass by the branch at most merges of a topic. To name both sides of every merge would make the list grow without bound.

**Tests.** `TestAncestorsNameBothSidesOfAMergeOfTheFormerTip`, and `TestThePlainPullOfAnOldCloneLeavesTheBranchsCommitsListed`, whose last step is expected to fail.
