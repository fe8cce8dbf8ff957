# An idempotency key ended early after 16 resets with a switch among them

State: fixed from level 12.

**Found by** a test of regions, in which keyed retries got 409 after the 16th switch of a day. The retry ran as a new request.

**Cause.** A key counts only while the repository's past includes its write, and the past had the last 16 timelines.
The same cut hid carried events, for which a webhook got `lost_through`.

**Fix.** A past also has each older timeline, until 25 hours after it left those 16. A copy adds the timelines that only its last state still had.
A state remembers 33 timelines of its own cluster, so an entry from before those goes by the first that it remembers. Replicas vote by the longer past from level 12.

**Wrong guess.** Counting every position before the 16 as included needs no list. But a key may be carried ahead of its references, and then be lost with them.

**Cost.** Each entry of a copy grows by about 60 bytes for each reset of the last day beyond the 16th.

**Tests.** `TestKeysOutlastMoreResetsThanAStateRemembers`, `TestAKeyOutlastsManySwitches`, `TestAPastDropsOnlyTimelinesThatAreNeitherRecentNorYoung`.
