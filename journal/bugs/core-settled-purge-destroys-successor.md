# A purge that had been settled destroyed the next repository of that name

State: fixed.

**Found by** an outside tester, with `core-settled-purge-destroys-successor`.

**How it showed.** A purge got 504 in a cut, and was sent again. The name was used anew. When the cut healed, the new repository was purged with its acknowledged pushes.

**Cause, fix and cost** are those of [the late push](core-settled-push-applies-after-cut.md). A purge is overtaken by any create, delete, undelete or purge since its position.

**Test.** `TestAChangeToARepositoryThatWasSettledDoesNotApplyLate`.
