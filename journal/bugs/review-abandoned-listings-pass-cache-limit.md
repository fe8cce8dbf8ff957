# Listings that clients gave up on stayed in memory, uncounted

State: fixed.

**Found by** the independent review of the gateway. Fifty such listings took an idle gateway past its whole budget.

**Cause.** The caller charged the cache for what a shared read brought, and such a read outlives its callers. Long listings also kept their place in the queue with nobody waiting.

**Fix.** A shared read charges the cache itself. A long listing whose callers have all left gives up its turn.

**Cost.** None.

**Test.** `TestListingsThatNobodyWaitedForStayWithinTheCachesLimit`, `TestALongListingThatNobodyWaitsForGivesUpItsTurn`.
