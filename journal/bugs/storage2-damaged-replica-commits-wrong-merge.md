# One damaged replica made the API commit a wrong merge

State: fixed.

**Found by** the second independent test of storage. One bit of a commit's kind was bad on one replica. `POST merge` answered 200, and a deleted file was back on all three.

**Cause.** One replica computed the merge, and the vote checked only that it was whole. Git 2.39 could not read the commit, found no merge base, and was allowed to merge unrelated histories.

**Fix.** The gateway commits only an id that two replicas have computed, for every method of merging and for `POST commits`. A refusal needs two as well, as a key stores it.
Nodes are asked as before, so an upgraded gateway keeps the rule with older nodes. Only the replay of a root commit may have unrelated sides.

**Not taken.** To heed Git's complaints would not do: see [the sibling](storage2-index-bit-makes-merge-drop-change.md).

**Cost.** Each commit is computed twice, and a third time if that takes over 250 ms. The gateway's budget holds each answer. Small commits go by streams, and wait their turn as long work.
With one node down, two others whose versions of Git merge differently give 503.

**What remains.** A gateway of an earlier release takes one replica's word until it is upgraded.

**Tests.** `TestADamagedReplicaIsOutvotedOnAMergeAndVerified` and `TestAResultNeedsTwoReplicas`.
