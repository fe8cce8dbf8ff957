# Slow clones passed the memory budget once the spools were full

State: fixed. Found by an outside tester, with `limits-slow-clones-pass-memory-budget.sh`.

**How it showed.** 300 slow clones took nodes with 256 MiB to 0.75 to 1.6 GiB, and the gateway to 0.9.

**Cause.** A job that waited for its client gave back its reservation but kept its memory. Nothing counted the gateway's gRPC windows of 2 MiB.

**Fix.** Such a job gives up its reservation only if another budget takes it over. The gateway pays for each window before it opens the stream. The nodes now reach 206 MiB, and the gateway 114. See [memory at the entrance](../memory-at-the-entrance.md).

**Cost.** With full spools and that budget, 21 of the 300 clones run at a time, and the rest wait or are told `busy`.

**Test.** `TestATenantLeavesMemoryForAWholeJob`, and `TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants`.
