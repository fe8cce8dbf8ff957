# An old primary's return undid a later change of a tenant

State: fixed.

Found by an outside tester, with the script `regions-old-primary-undoes-tenant-change`.

**How it showed.** Limits that never crossed replaced those set at the new primary, and an expiry that had been lifted deleted a new repository.

**Cause.** Rows were ordered by a count of changes.

**Fix.** They are ordered by the primary's term, and then by a number that is at least the time, for a primary that is put back within its term. Setting a limit to the value that it has writes a row in a new term too. A process of 0.8.0 goes by the number alone, which gives the same order unless clocks are wrong.

**Cost.** After `promote --over`, the rival whose term has the higher number wins for a tenant that both have changed.

**Test.** `TestAnOldPrimaryUndoesNoChangeOfATenant` in `test/regions`.
