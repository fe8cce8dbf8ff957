# Readers that had caught up got 410 after a planned switch

State: fixed.

Found by an outside tester, with the script `regions-caught-up-cursor-gets-410`.

**How it showed.** All 30 did, whose last event had crossed together with the note of a webhook's progress.

**Cause.** A cursor was found only if a copy had stopped at that very state.

**Fix.** From level 14, a copy records the states of the last events if only quiet writes follow them. Stopping each copy at the last event needed no new format, but costs a write, and does not help a first copy.

**Cost.** The primary reads up to eight entries more for a copy that ends in a quiet write. After eight quiet writes on end, the cursor still gets 410.

**Test.** `TestAReaderThatHadCaughtUpGoesOnThoughQuietWritesFollowed` in `test/regions`.
