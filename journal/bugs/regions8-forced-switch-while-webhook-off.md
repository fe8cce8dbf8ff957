# A forced switch dropped the waiting calls of a webhook that was off

State: fixed.

**Found by** the independent test of regions. A push waited for the cluster's webhook, which was then turned off. After a forced switch it was turned on, and heard neither of the push nor `lost_through`.

**Cause.** The new primary stored an unknown backlog as an empty and complete one. Turning the webhook on then skipped to the present, past the resets that stand for that backlog.

**Fix.** With an unknown backlog, the checkpoint is a cursor from before the switch, whether the webhook is on or off. A later planned switch hands the resets over too.

**Cost.** The next URL also gets the events between the switch and its being set. That holds too after a planned switch that hands over no backlog, as at level 8.
Such a switch now reads the feed's present from a node, as it does with the webhook on.

**Test.** The forced switches in `TestTheClustersWebhookSkipsOnlyWhatIsCertainlyNotOwed`.
