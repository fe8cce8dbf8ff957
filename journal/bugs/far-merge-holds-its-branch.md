# A landing that merged a very old commit held up its branch

State: fixed, in two steps. The second needs level 13.

**Found by** a check of what was left of [an earlier bug](far-landing-holds-its-branch.md), on a branch of 400,000 commits and a very busy machine.

**How it showed.** One commit on a base 399,990 behind was refused after 41 s, and a small landing waited as long. A merge from 40,000 behind held one for 2.5 s.

**Cause.** To learn which of a push's first parents the branch reaches, a landing made a binary search, with a walk down to the base at each step. It looked at the limit only afterwards.

**Fix.** From level 10 it first looks for its base within the limit. Beyond it, only a fast-forward or a repeat can succeed, and a bounded walk decides each.

**Cost.** A commit that the branch has had for over 50,000 commits, and that no landing brought, is refused rather than said to have landed. So is a fast-forward of over 50,000 commits with old dates.

**What was left.** A landing with merges that could succeed read, a few times and in its turn, all that the branch has gained since the oldest base of any of its commits. It must, to find earlier replays of those commits.
A limit would refuse fast-forwards that land today. To give up the turn meanwhile was tried for the earlier bug, and undone.
The index could spare the walks within its 50,000 commits, which has not been tried. Beyond them, it would need each commit's place and `landed-from` header for the whole history.

**Tried.** In the test, a fast-forward whose merge has a base 150,000 commits behind reads 305,014 commits. Without the search for earlier replays it reads 3,009, and eight other tests fail, as commits that have had their landing come back.
With that search limited to 50,000 commits it read 205,016 and was refused, though the docs give a fast-forward no such limit. Neither was kept.
No shorter search can be right: a plain push can put a replay from another repository anywhere in those commits, with no row, and only its own header tells.

**The second fix.** Each replica stores every commit that has a `landed-from` header under the commit that it names, for the whole history of a branch that takes landings.
The other walks ask the history in memory once they have read 4,096 commits. [The decision](../pushes-and-long-histories.md#a-merge-of-an-old-commit) has the rest.

**Tests.** `TestALandingFromBeyondTheLimitDoesNotWalkToItsBase`, `TestAFarMergeIsDecidedAlikeWithAndWithoutTheIndexes` and `TestTheIndexOfOriginsIsWholeAgainAfterAPrune`.
