# Positions fell after a forced failback

State: fixed.

**Found by** the independent test of regions. A region yielded, copied nothing of a repository, and was forced to take over again. Its next pushes had positions far below those that the webhook had heard, so the receiver ignored them.

**Cause.** Only a copy got a reset. Nothing showed that another term had passed over a region's own repository.

**Fix.** One rule: a region that has taken over begins its first write to each name with a reset. From level 9 each write names the term of that promotion, and replicas refuse it if the name has had no reset since. A switch that is called off is no promotion.
Reading the change showed two relatives. A former primary that is reopened, or serves on while cut off, may jump after its successor did; the primary now resets again when a follower shows a higher position. And a quiet repository's webhook heard of a loss only at its next write; a forced switch now resets those in the background.

**Not taken.** Marking every repository as a copy when its region yields would grow with their number.

**Cost.** After a forced switch, one entry and one `lost_through` for each repository that a webhook hears of. Any other that lost pushes still shows its last position that crossed, until it is written or the old primary returns.

**Tests.** `TestAFollowerCallsNoWebhookAndAForcedFailbackResets`, `TestPositionsPassThoseOfAFormerPrimaryThatJumpedLater`.
