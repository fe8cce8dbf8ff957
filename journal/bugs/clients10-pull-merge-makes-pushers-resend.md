# After a plain `git pull` from far behind, other pushers sent the branch's history again

State: fixed.

**Found by** the independent test of clients. A pusher who was two commits behind sent 20 MiB for one line, and was refused as over quota until she fetched.

**Cause.** The older commits that an advertisement names were the tip's first parents. The merge of a pull has the branch as its second parent, so all that the branch had gained since the puller's base left the list.

**Fix.** At a merge of the tip that it had, a second list goes on through that tip, and both are named. She then sends 245 bytes.

**Wrong guess.** To name that side alone [broke the opposite case](backup11-back-merge-makes-pushers-resend.md), whose file has the cost.

**A list that is made afresh,** as after a refill or a prune, has no former tip to say which parent was the branch. It took the first, and that stayed open for a release.
To take the parent with the later date would pass by the branch at most merges of a topic. To take the longer side fails when the puller has more commits than the branch has gained. To name both sides of every merge would make the list grow without bound.
A side matters only if it is long for its distance from the tip, as a pusher who lacks that many commits resends about as many anyway. So a fresh list keeps the four sides that are longest by that measure, and they thin out as the line does.
A history with more than four such merges at once can still make a pusher resend one side.

**Tests.** `TestAncestorsNameBothSidesOfAMergeOfTheFormerTip`, `TestThePlainPullOfAnOldCloneLeavesTheBranchsCommitsListed` and `TestAFreshListKeepsTheLongSidesOfMergesUntilTheyAreFarOrForcedOff`.
