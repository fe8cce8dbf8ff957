# A doubling refused listings, and ended the hold of a push for its webhook

State: fixed. Found by the fifth independent check of the core.

**How it showed.** During `control set --groups`, `GET repos` and `GET events` got `no quorum`. A pre-receive webhook that was deciding on a push could never read its objects again.

**Cause.** Those go to the nodes by streams, which the wait after a doubling did not cover. The gateway did not notice that a hold's stream had ended.

**Fix.** A listing or a page of the feed that finds no quorum is tried again for 30 s after a doubling. A hold that ends is renewed, after any restart of its node.

**Cost.** Such a refusal first asks control, for up to half a second. A webhook's read during the restart itself may still fail.

**Test.** `TestListingsAndTheFeedWaitOutADoubling` and `TestAHoldThatANodeHasLostIsRenewed`.
