# A panic in a read would have ended every replica

State: fixed. Found by an outside tester's review of the code. No input is known that causes such a panic.

**Cause.** A panic in a read ended its node, and the gateway then sent the same read to the next. One in an SSH command ended the gateway.

**Fix.** Reads on streams and in messages, their jobs, and SSH commands log the panic and fail. Staging, copying and the protocol's events still stop the process.

**Cost.** A lock that is not released by a deferred call stays held. A read in a message is reported as `no quorum` if every replica fails so.

**Test.** `TestAPanicInAReadEndsNoNode`, `TestAPanicInAReadFailsOnlyThatRead`, `TestOnlyAReadersPanicIsRecovered` and `TestAPanicFailsOnlyItsCommand`.
