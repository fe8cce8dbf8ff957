# A follower's pushes used up the tenant's rate at the primary

State: fixed.

Found by an outside tester, with the script `regions-follower-spends-primary-rate`.

**How it showed.** Eight a second in each region, under a limit of ten, got up to 32% refused.

**Cause.** Both regions counted a request that was passed on.

**Fix.** The follower says, with its secret, that it has admitted the request.

**Cost.** None.

**Test.** `TestWhatAFollowerPassesOnCountsOnlyAgainstItsOwnRate` in `test/regions`.
