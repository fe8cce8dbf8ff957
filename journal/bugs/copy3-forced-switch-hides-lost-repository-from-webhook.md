# No webhook hears of a repository that a forced switch has lost whole

State: open.

**Found by** the independent test of the fixes to copying. A repository was made and pushed to while the link was cut, and the cluster's webhook heard of it. After a forced switch, no `lost_through` named it.

**Cause.** A call comes from a repository's history, and the new primary has none for that name. If the old primary never returns, nobody knows the name.

**Left to try.** When it does return, the primary could make a tombstone with a reset. A backup would then have to tell that from a purge. It has not been tried.

**Test.** The end of `TestAFollowerCallsNoWebhookAndAForcedFailbackResets`, which is expected to fail.
