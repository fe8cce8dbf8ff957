# Finalizing took point-in-time restores from a region that had once been promoted

State: fixed.

**Found by** the independent test of the fixes to copying. Repositories made since an earlier release's promotion were reset at their next write, and their history seemed to begin there. No release had this.

**Cause.** A region that began as a follower was taken to owe resets. And the reset of a region's own repository showed as a `copy`.

**Fix.** Only a promotion that this release has recorded counts. Such a reset is followed by a `configure` event, which ends no history.

**Cost.** None of its own.

**Tests.** `TestAFollowerCallsNoWebhookAndAForcedFailbackResets` for the history, and `TestFinalizingResetsNothingInARegionThatWasOncePromoted` for the upgrade.
