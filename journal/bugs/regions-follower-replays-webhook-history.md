# A former primary sent a new webhook its whole history

State: fixed.

**Found by** the independent test of regions. The cluster's post-receive webhook was first set after a switch. The former primary at once called it with every push that it had kept.

**Cause.** That follower got the setting by copying, had no checkpoint, and read its own feed from the start.

**Fix.** [Only the primary calls](regions-follower-reopening-mutes-webhook.md). A region that takes over sets its checkpoint before it opens.

**Cost.** None of its own.

**Tests.** `TestAFollowerCallsNoWebhookAndAForcedFailbackResets`.
