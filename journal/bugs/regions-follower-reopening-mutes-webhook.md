# Reopening a follower silenced the primary's webhook

State: fixed.

**Found by** the independent test of regions. The follower sent `lost_through` with the position of its own reset, far past the primary's. The receiver ignored all later pushes.

**Cause.** Every gateway took its turn at the cluster's webhook, whatever its region's role.

**Fix.** Only the primary's do, and those of a region that has yielded until its successor has begun.

**Cost.** None of its own.

**Tests.** `TestAFollowerCallsNoWebhookAndAForcedFailbackResets` shows that a follower makes no call, though not by a reopening.
