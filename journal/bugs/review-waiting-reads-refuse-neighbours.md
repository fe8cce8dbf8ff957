# One tenant's waiting downloads got another's pushes refused

State: fixed. Found by an outside tester, with `review-waiting-reads-refuse-neighbours.sh`.

**How it showed.** Beside 5,000 waiting archives, 7 or 8 of a quiet tenant's 10 large pushes were told `busy`.

**Cause.** All streams of a node shared one semaphore, first come, first served.

**Fix.** A budget that knows tenants replaces it, and reads leave room for pushes and repairs. See [memory at the entrance](../memory-at-the-entrance.md).

**Cost.** None that was measured.

**Test.** `TestReadsThatFillANodeLeaveRoomForPushesAndOtherTenants`.
