# Reads that only waited filled a node's memory

State: fixed. Found by an outside tester, with `review-waiting-reads-pass-memory-budget.sh`.

**How it showed.** 3,500 waiting archives took a node with 256 MiB to over 400 MiB.

**Cause.** Each made its buffer before its job had started, and no share counted open streams.

**Fix.** A stream pays at its first message, and for its buffers at its first byte. The node now reaches 187 MiB. See [memory at the entrance](../memory-at-the-entrance.md).

**Cost.** A client whose queue only grows is told `busy`.

**Test.** `TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants`.
