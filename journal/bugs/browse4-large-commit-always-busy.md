# An idle gateway tells a large commit `busy` on every retry

State: open. Found by the independent test of the fixes to the gateway.

**How it shows.** With `memory_bytes` of 256 MiB, `POST commits` with a file of 6 to 12 MB that does not compress gets 503 every time. `5331d214` did so from 7 MB, so [computing each commit twice](storage2-damaged-replica-commits-wrong-merge.md) has made it worse.

**Cause.** By reading, 413 allows only for the body. The request also pays for each replica's pack, under a second reservation that counts the first as another request's.

**Left to try.** One reservation for a request, one pack kept, and 413 if the request alone cannot fit.

**Cost.** None, as nothing was changed.

**Test.** `TestAnIdleGatewayTakesALargeCommit`, which is expected to fail.
