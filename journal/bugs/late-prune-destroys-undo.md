# A prune that had been settled destroyed later work

State: fixed.

**Found by** an outside tester, with `late-prune-destroys-undo`.

**How it showed.** A prune got 504 in a cut, and was sent again. A later commit was forced away by mistake. When the cut healed, the first prune destroyed it, so the push could not be undone.

**Cause, fix and cost** are those of [the late push](core-settled-push-applies-after-cut.md). A prune is overtaken by another.

**Test.** `TestAChangeToARepositoryThatWasSettledDoesNotApplyLate`.
