# A doubling failed a clone or a large push that was under way

State: fixed. Found by the review of [weakened promises](../weakened-promises.md).

**How it showed.** With the nodes down for 3 s after a doubling, a push that was being staged got `no quorum`. So did a clone after 10 s.

**Cause.** Messages waited out a doubling, but streams had their own counts of tries: one second for staging, and eight for a read.

**Fix.** Within 30 s of a doubling, both go on trying.

**Not covered.** A clone that is too large for the spool fails whenever its node restarts, as no replica can go on from another's bytes.

**Cost.** A transfer that fails for want of nodes first asks control, which takes half a second if that is down.

**Test.** `TestACloneAndALargePushUnderWayWaitOutADoubling`.
