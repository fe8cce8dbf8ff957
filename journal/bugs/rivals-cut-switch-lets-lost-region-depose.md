# A lost region deposed the one that was forced after it

State: fixed.

Found by an outside tester, with the script `rivals-cut-switch-lets-lost-region-depose`.

**How it showed.** A planned switch was cut off halfway, and east was forced. East was later lost, and west was forced. When east returned, west followed it, and all that west had taken left its branches.

**Cause.** A region that was draining was forced into the term that the yield had drawn. East's forced term was a child of that term, and so passed for the later one.

**Fix.** Every forced promotion draws a new term, also at a region that is opening or that takes itself for the primary. [forced-terms.md](../forced-terms.md) has the siblings that the simulator found.

**Cost.** The two now meet as rivals, and an operator must choose.

**Test.** `TestASwitchThatIsCutOffAndForcedAtBothEndsMakesRivals` and `TestAPrimaryThatIsChosenAgainIsNotDeposedByALostSuccessor` in `test/regions`, and the scenarios and mutants of `region/terms`.
