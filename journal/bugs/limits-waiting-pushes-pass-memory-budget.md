# Large pushes that waited for their check passed the budget of all three nodes

State: fixed. Found by an outside tester, with `limits-waiting-pushes-pass-memory-budget.sh`.

**How it showed.** 300 pushes of 2.5 MB took nodes with 256 MiB to 730 to 860 MiB.

**Cause.** The gateway filled each stream's window of 2 MiB while the job waited.

**Fix.** From level 14 the gateway sends the pack only once the node has started its job. All 300 are served, and the nodes reach 229 MiB. See [memory at the entrance](../memory-at-the-entrance.md).

**Cost.** One round trip for each large push. At level 13 the bug remains, as a node of 0.8.0 would never ask for the pack.

**Test.** `TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants`.
