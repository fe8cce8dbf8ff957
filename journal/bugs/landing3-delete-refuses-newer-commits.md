# After a delete, commits that were never on the branch could not land

State: fixed. No release had it.

**Found by** the independent test of landing. A branch with over 16,384 commits was deleted and made anew. Every commit from before the delete was then too old to tell.

**Cause.** The time of the delete stood for the commits that it did not read.

**Fix.** They are covered by the very date that version 8 of the rules gives them: the oldest of the first few commits. If that is in the future, or the branch is the default one, `main` or `master`, the whole history is read and no date is assumed.

**Cost.** [A deep commit with a wrong date](delete-trusts-dates-of-deep-commits.md) could land again, as under version 8, until level 11.

**Tests.** `TestADeleteInALongHistoryReadsLittleAndRefusesNothingNewer`, `TestADeleteKeepsOffAllThatVersion8Does` and `TestADeleteOfTheDefaultBranchTrustsNoDates`.
