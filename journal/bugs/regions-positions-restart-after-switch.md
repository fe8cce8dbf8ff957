# A name that never crossed began again at position 1

State: fixed.

**Found by** the independent test of regions. A repository was made and pushed to while the link was cut. Made again after a forced switch, it repeated those positions.

**Cause.** Only a name of which the region had a copy got a reset.

**Fix.** The [rule for first writes](regions-forced-failback-no-reset.md) covers a creation, which then begins a timeline.

**Cost.** In a region that has been promoted, a new name takes a second vote and a read, and its positions start at the clock's microseconds.

**Tests.** `TestAFollowerCallsNoWebhookAndAForcedFailbackResets`.
