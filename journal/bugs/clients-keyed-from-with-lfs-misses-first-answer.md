# The retry of a keyed update with `from` did not get its first answer

State: fixed.

**Found by** a tester of the clients, with `clients-keyed-from-with-lfs-misses-first-answer`.

**How it showed.** A pull request with a file of Git LFS was brought under an `Idempotency-Key`. Its retry got 503, 403 or 404 if the repository had been blocked or made read-only, or the fork transferred. A new request to a blocked repository got 503.

**Cause.** The key is looked up before a refusal is given, but only for the API's own errors. Bringing the files failed with others, and the check of the source came before the key.

**Fix.** Those failures are now refusals like any other, so the key answers first.

**Cost.** A refusal to read the source is kept under the key, as other refusals are.

**Test.** `TestAKeyedPullRequestGetsItsFirstAnswerWhateverStopsItNow`.
