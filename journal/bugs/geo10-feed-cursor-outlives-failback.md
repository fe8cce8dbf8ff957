# A cursor of the cluster's feed outlived a failback, and missed deletes

State: fixed.

**Found by** the tenth independent test of regions. A reader was away during a switch and a failback. Its cursor got 200, and a delete and a purge at the other region showed as empty `copy` events.

**Cause.** A cursor named only its cluster, so it got 410 only at another.

**Fix.** A gateway adds the term of its region's last promotion to each cursor, and answers 410 for an earlier one. A cursor that names none goes by when its session began.

**Wrong guess.** At first a region that had never been promoted named no term. The eleventh test of regions showed that a successor's slow clock then let the cursor through.

**Cost.** Cursors of a cluster with other regions are up to 11 characters longer.

**Tests.** `TestNoCursorOfTheFeedOutlastsAFailback`, `TestARegionThatWasNeverPromotedStillMarksItsCursors`.
