# A position fell across a planned switch

State: fixed.

**Found by** the independent test of regions. A keyed write that lost its race took a position. After the switch, both regions showed the one before.

**Cause.** Such an entry makes no event, and the feed named only repositories with events.

**Fix.** A follower's pages name every repository whose position has moved.

**A first attempt.** Naming them at the gateway was not enough: the node's session dropped a page without events while it waited.

**Cost.** Refused keyed writes, and a repository's record of its webhook's progress, now each cause a copy.

**Tests.** `TestAFollowerCallsNoWebhookAndAForcedFailbackResets`.
