# A removed SSH key worked again, as a paused gateway added it late

State: fixed.

**Found by** an outside tester, with `late-removed-key-returns-behind-proxy`.

**How it showed.** A request to add a key waited in a paused gateway behind HAProxy. It was sent again, and the key was later removed. The gateway resumed, and added the key. A late drain and a late `nodes trust` did the like.

**Cause.** The supplied settings kept a departed client's connection to the gateway open. And a call to control replaced whatever it found when it ran.

**Fix.** HAProxy now passes the departure on. A call to control writes nothing for a client that has gone, and is refused with 503 if it has waited unread for two seconds. It can name a version, and the command does.

**Cost.** Each such call writes one more key in control, and the command sends it twice.

**Tests.** `TestWhatAPausedGatewayReadsLateUndoesNothing` and `TestACallThatNamesAVersionAppliesOnlyUntilItIsSentAgain`.
