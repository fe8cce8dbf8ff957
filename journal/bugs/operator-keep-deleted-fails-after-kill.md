# The run after a killed one reported a lost file

State: fixed.

**Found by** an outside tester, with `operator-keep-deleted-fails-after-kill`. It took `--keep-deleted`. A run that was killed just after a removal had the same effect.

**Cause.** Removal came before stray bundles were adopted, and before the catalog had the repository as deleted.

**Fix.** Only the failure of a second try, after the visits, counts. The catalog is written before that.

**Cost.** One more write of the catalog in such a run.

**Test.** `TestOrdinaryMistakesDestroyNothing/killed` and `removing`.
