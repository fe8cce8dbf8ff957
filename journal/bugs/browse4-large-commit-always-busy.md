# An idle gateway tells a large commit `busy` on every retry

State: fixed. Found by the independent test of the fixes to the gateway.

**How it showed.** With `memory_bytes` of 256 MiB, `POST commits` with a file of 6 to 12 MB that does not compress got 503 every time. `5331d214` did so from 7 MB, so [computing each commit twice](storage2-damaged-replica-commits-wrong-merge.md) had made it worse.

**Cause.** 413 allowed only for the body. The request also paid twice for each replica's pack, under a second reservation that counted the first as another request's.
And the budget said `busy` to whatever did not fit, even if it never could.

**Fix.** A call of the API has one reservation. The replicas' answers are decoded one at a time, and share one pack.
The budget itself refuses a request that would not fit alone, and names the limit. That also covers a large answer to a read, and a push or fetch with very many references.

**What failed.** At first such a push was rejected as invalid, even if it might be the copy of one that a larger gateway had applied. A possible copy is now told `outcome unknown`.

**Cost.** An API read now counts in its client's share as well as its repository's.

**Tests.** `TestAnIdleGatewayTakesALargeCommit`, `TestAPollKeepsOnePackHoweverManyReplicasAnswer`, `TestAPushThatCanNeverFitIsToldSoUnlessItMayBeACopy`.
