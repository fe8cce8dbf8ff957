# A paused gateway purged the next repository of a name

State: fixed.

**Found by** an outside tester, with `late-paused-gateway-purges-successor`.

**How it showed.** A client sent a purge to a paused gateway, gave up, and purged through another. The name was used anew. On resuming, the gateway ran the first request, and ten of ten new repositories were lost.

**Cause.** The gateway read the request only after its pause, and did not notice that the client had gone. The purge named no version, so it took whatever had the name.

**Fix.** A gateway asks the kernel whether the client is still connected before it writes anything. A request that waited unread names the last entry from before it came. The command names a version in its first send. See [the design](../late-writes.md).

**Cost.** A client that closes its side of the connection after sending a write is refused.

**Tests.** `TestAGatewayRunsNoWriteWhoseClientHasGone`, `TestWhatAPausedGatewayReadsLateUndoesNothing` and `TestACallThatNamesAVersionAppliesOnlyUntilItIsSentAgain`.
