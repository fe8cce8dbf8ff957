# Finalizing a former primary dropped calls of the cluster's webhook

State: fixed.

**Found by** the test that was written for [an earlier fix](copy3-unfinalized-switch-drops-cluster-calls.md). The receiver was down, regions were switched at level 8, and the former primary was finalized. The receiver got neither the push nor `lost_through`.

**Cause.** Below level 9 a region that has yielded makes its owed calls itself, and its successor takes none over. Finalizing ended that, whatever was left.

**Fix.** `control finalize` is refused there until the webhook has taken them, or is turned off.

**Not taken.** Handing the backlog over as well would not help after a switch that 5331d214 made, and the successor has no events to send.

**Cost.** A receiver that is down holds up that region's upgrade from level 8.

**Tests.** `TestASwitchDuringAnUpgradeDropsNoCallOfTheClustersWebhook`.
