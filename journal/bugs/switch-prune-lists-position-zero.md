# A follower listed position 0 while it copied a prune

State: fixed.

**Found by** the independent test of switches. Lists at a follower gave 0 for a repository that was being pruned at the primary.

**Cause.** A prune takes two entries at a follower. The first named no origin at all, to show that the copy was still due.

**Fix.** It leaves out only the origin's id. A copy that is unfinished for another reason keeps the position that it had.

**Cost.** None of its own.

**Tests.** `TestACopyThatOwesAPruneShowsItsPositionAndIsStillDue`.
