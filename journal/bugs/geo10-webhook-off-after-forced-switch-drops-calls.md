# Turning the cluster's webhook off just after a forced switch dropped its waiting calls

State: fixed.

**Found by** the tenth independent test of regions. A script forced a switch and at once turned the webhook off. The next URL got neither a waiting push nor `lost_through`.

**Cause.** The resets that stand for waiting calls are made in the background. A webhook that is off skips all later events, and so skipped those.

**Fix.** While resets are owed, turning it off leaves its place in the feed as it is. So does a planned switch that hands them over.

**Cost.** The next URL then also gets the events of the time when it was off.

**Tests.** Two cases of `TestTheClustersWebhookSkipsOnlyWhatIsCertainlyNotOwed`.
