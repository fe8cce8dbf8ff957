# `regions unsent` printed nothing and exited 0 at a region with the only copy of a push

State: fixed.

Found by an outside tester, with the script `rivals-removed-region-lists-nothing`.

**How it showed.** A removed region heard of its new primary only through a third region. Its status did not say that it was removed, and its empty list invited the operator to delete its data.

**Cause.** Only the primary's own answer counted as news of a removal. And the command failed only for a removal, though a region that has not compared its repositories cannot know what is unsent either.

**Fix.** While the primary is silent, its other followers' word counts. The command fails at any region that is not in step with a primary, after it has printed what it has.

**Cost.** A script must wait for a healthy status before it lists.

**Test.** `TestARegionLearnsOfItsRemovalFromAnotherFollower` and `TestASwitchThatIsCutOffAndForcedAtBothEndsMakesRivals` in `test/regions`.
