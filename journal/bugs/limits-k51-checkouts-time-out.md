# Clones in an overload timed out, and were not told busy

State: fixed. Found by an outside tester, with `limits-k51-checkouts-time-out.sh`.

**How it showed.** At three times the capacity, half to three quarters of the clones timed out after 30 s.

**Cause.** A node's queue of jobs refused nothing.

**Fix.** A node refuses a user's next clone of a repository once it has 32 of them, and the oldest came 5 s ago. At 32 clones a second against a capacity of 11, 1,021 were served, 880 were told `busy`, and none timed out. Counting only the jobs that had not started left 438 timeouts, as many start on a crowded machine, and all run slowly.

**Cost.** Clients that keep more than 32 slow clones going at each replica are told `busy`. On a machine so crowded that the capacity was 4 a second, 130 still timed out.

**Test.** `TestAClientWhoseJobsPileUpIsToldBusyAndNobodyElseIs`.
