# A lone push of many large LFS files failed at a small gateway

State: fixed.

**Found by** an outside tester, with `public-lfs-push-starves-itself`. Its own free workers used up each waiting file's retries.

**Cause.** An upload that found no memory got 429 at once.

**Fix.** It waits in the queue of its repository and token.

**Cost.** A waiting upload keeps its connection.

**Test.** `TestUploadsWaitForMemoryInPlaceOfUsingUpTheirRetries`.
