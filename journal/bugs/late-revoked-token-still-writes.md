# A token's writes applied 20 seconds after its revocation had returned

State: fixed.

**Found by** an outside tester, with `late-revoked-token-still-writes`.

**How it showed.** A gateway was paused under a token's load, and the token was revoked. When the gateway resumed, up to 21 of its writes applied.

**Cause.** Rights were checked when a request had arrived, and never again. A submission said nothing of them.

**Fix.** The gateway checks them again before it submits, and the replicas check the credential too (rule 27). A revocation returns once a majority of each group has it. [The design](../late-writes.md#rights) says what that leaves.

**Cost.** A change of rights is offered to every node, and takes one more round trip.

**Tests.** `TestNoWriteAppliesByATokenWhoseRevocationHasReturned` and `TestScenariosOfLateWrites`.
