# The operator's backups and hook scripts were on tenants' bills

State: fixed.

Found by an outside tester, with the script `user-backup-is-billed-to-tenants`.

**How it showed.** Three backups added 60 MB to an idle tenant.

**Cause.** Every admitted request was billed.

**Fix.** A request has a payer. The operator's adds no bytes, pushes or time of the gateway's, and its streams tell the nodes to leave their jobs out. [Short steps on the nodes](processor-time-is-inexact.md) still count.

**Cost.** None.

**Test.** `TestTheOperatorsWorkIsNotOnTheBill` and `TestEachCommandCountsOnceAgainstTheRate` in `test/tenants`.
