# The test of allocations measured its own noise

State: fixed. Found by repeated runs of the suite on a busy machine, where it failed three times in four.

**Cause.** One reading of the metrics allocated 70,000 to 80,000 times, and a round of 100 listings 15,000 times. So rounds gave anything from 73 to 273 for a listing,
and the test passed if the luckiest of fifteen was under 105. That bound was below the true cost, of about 145 in this build and in 5379423 alike.

**Fix.** A reading scrapes each process once, and a round makes enough calls for about 100,000 allocations. Rounds of listings now give 139 to 156.
The bound for a listing is 160, and that for a fetch falls from 400 to 360. Rounds go on for up to two minutes, since a busy machine adds hedges to a push.

**Test.** `TestAPushAndAReadStayWithinTheirAllocationsAndMessages`.
