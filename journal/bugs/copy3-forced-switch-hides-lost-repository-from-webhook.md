# No webhook heard of a repository that a forced switch had lost whole

State: fixed.

**Found by** the independent test of the fixes to copying. A repository was made and pushed to while the link was cut, and the cluster's webhook heard of it. After a forced switch, no `lost_through` named it, even once the old primary was back.

**Cause.** A call comes from a repository's history, and the new primary had none for that name.

**Fix.** When a region shows it such a name from an earlier term, the primary makes a tombstone with a reset. That has the form of [one that never crossed](regions2-failback-marks-uncrossed-repository-deleted.md), so a backup takes it for no purge.

**What cannot be fixed.** Until a region that had the repository returns, no running process knows its name. Only a primary that waited for its followers before each creation could change that.

**Cost.** Two entries for each such name.

**Test.** The end of `TestAFollowerCallsNoWebhookAndAForcedFailbackResets`. As an expected failure it did not wait for the call, and now it does.
