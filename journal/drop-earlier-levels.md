# Dropping the levels before 12

**Problem.** The code had about 20 gates on the cluster's level and 69 branches on a push's rules, in 34 files. Two known issues existed only in mixed clusters.
The next release rolls only from 0.7.0, so the gates could go. The old rules could not simply go with them: a replica runs every entry itself, and stored entries name the rules of their day.

## Entries with earlier rules

| Option | Result |
|---|---|
| Keep the rules | About 600 lines that must never change, spread over landing, policy and the graph |
| Never run such an entry. A replica that lacks it takes a snapshot, and one that is only recorded takes its objects from a holder | **Loses acknowledged landings.** It was the plan, and reading `store.Record` ended it: see below |
| Ask for a clean stop before the upgrade | A cluster that died cannot be stopped cleanly, and a clean stop of an old release does not promise that all is published |
| Apply the stored outcome, and make a landing's commits again | Chosen |

**The wrong guess** was that whoever recorded an entry holds its objects. A record stores the pushed pack. The commits that a landing makes are stored only when the entry is published, and publishing has no fsync of its own.
So after a crash an acknowledged landing can have its commits on no disk. That is common: with 24 Git clients, 10 of 18 kills left between one and three such landings.

So `land.Remake` still knows how each level wrote a landing's commits, in about 190 lines. It knows none of their reasons to refuse one. It needs no trust either, as the ids must be the outcome's.
Three things differed: the first release's committer, the conversion of encodings, and which commits were left out, which outcomes list only from level 6.

With that in place, a replica that is merely behind needs no snapshot. One rule covers both cases (rule 24), and a snapshot is only the fallback that any entry has.

**How it was checked.**
- Before the old rules were deleted, each landing in the package's tests, the random ones included, was also decided by levels 1 to 6 and 8 to 11, with and without merge commits. `Remake` gave the same ids in all 65,046 comparisons. Of those, 19,454 made commits, 5,284 left some out, and 530 made a merge.
  The same run compared the remaining rules with the old code at level 12, and found no difference in 1,961 landings. `remake_test.go` keeps ten of the old code's ids.
- Ten releases were built from the history and killed under load, with one node behind. Their data is in `test/upgrade/testdata/midpush`.
- The simulator stops a cluster in that state, and has four mutants of the rule.

**What is left.** If `Remake` met a landing that it cannot make, and no peer had published it, that repository would wait. Nothing would be lost, and 0.7.0 could not be started on the finalized cluster to finish it. No such landing is known.

## A cluster that is not at level 12

0.7.0 speaks levels 8 to 12, so it overlaps with this build even if its cluster was never finalized. Its gateways would then send pushes with rules that the new nodes lack.

| Option | Result |
|---|---|
| Work as if at level 12 until control finalizes | A repository from before level 4 would take landings before the map says from when it is watched, so a forced-off commit could land |
| Finalize to 12 as soon as every node has it | Stops any gateway that is still older, unasked |
| Finalize once every node runs this build, as before | One dead node blocks it for ever, since `nodes remove` needs a gateway that serves |
| Serve nothing below 12, and finalize once no node of an earlier release has reported for 12 s | Chosen |

A node that is upgraded beside running earlier ones exits before its first report. Otherwise it would look healthy, and the manual's loop would go on to the next machine and take the quorum away.

## Level 12

Release 0.9.0 dropped level 12 in the same way. It had 34 gates, and one rule of its own, the walk by dates in `Repo.WalksFar`. `land.Remake` needed no change, as level 12 wrote a landing's commits as level 13 does.

Three tests of the voters had run at level 0, where a node that holds no group still voted. They now give their nodes groups, as a real cluster does. The archive of 0.8.0 in `test/upgrade/testdata` adds a file of Git LFS, a lock, a transfer, a fork under another name and a tenant.
