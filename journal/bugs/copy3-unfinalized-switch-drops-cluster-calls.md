# A switch during an upgrade dropped calls of the cluster's webhook

State: fixed.

**Found by** the independent test of the fixes to copying. Before `control finalize`, the former primary stopped calling, and its successor had no events to send. No release had this.

**Cause.** The new rule did not wait for its level.

**Fix.** Until it is finalized, a region that has yielded goes on calling, as earlier releases do.

**Cost.** Until then it also has their faults: see [the replay](regions-follower-replays-webhook-history.md).

**Tests.** `TestASwitchDuringAnUpgradeDropsNoCallOfTheClustersWebhook`, which showed that [finalizing still dropped them](unsent-finalize-drops-cluster-calls.md).
