# Readers of events took nodes to ten times their budget

State: fixed. Found by an outside tester, with `limits-event-readers-stop-nodes.sh`.

**How it showed.** Fifty readers of three pushes of 50,000 references took nodes with 256 MiB to 1.1 to 2.7 GiB.

**Cause.** Reads were bounded by their number. Each decoded whole entries, and the gateway repeated a late one at every replica.

**Fix.** A page ends at 512 KiB. A larger entry is a page by itself, and a node reads two of those at a time, one for each tenant. The gateway, the feed and webhooks pay for the entries that they hold. The nodes now reach 225 MiB. See [memory at the entrance](../memory-at-the-entrance.md).

**Cost.** 12 of the 50 readers were told `busy`. Catching up on a long history takes more reads.

**Test.** `TestFewLargeEntriesAreReadAtATimeAndOneForEachTenant`, and `TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants`.
