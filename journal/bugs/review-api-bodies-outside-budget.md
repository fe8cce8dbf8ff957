# The API's bodies were outside the memory budget

State: fixed.

**Found by** the independent review of the gateway. With 150 stalled uploads to `POST objects`, a gateway held over five times its budget, and counted none of it.

**Cause.** Each handler read its own body, and only `POST commits` reserved memory.

**Fix.** `Server.receive` reads and counts the body of every route, before its handler. Admins have a share of their own, so they can block a repository whose clients have used up theirs.
Calls between regions count too, beyond their first 32 KiB and up to half of the budget: a member's larger call must still pass.

**Cost.** Any request with a body can be told `busy`. One over a third of `request_memory_bytes` gets 413.

**Test.** `TestBodiesThatAreArrivingStayWithinTheBudget` measures the heap. `TestALongCallOfTheLinkCountsAgainstTheMemoryOfRequests`.
