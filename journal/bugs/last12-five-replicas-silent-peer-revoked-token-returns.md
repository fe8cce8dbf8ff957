# With five replicas, a silent peer's revocation was not waited for

State: fixed. Found by the second independent test of the fixes to rights. `bbd1f11f` has it too.

**How it showed.** One machine was put back, and the other holders of a revocation were down. The revoked token pushed.

**Cause.** A restarted node took every silent peer to be one that its groups wait for. A group of five goes on once three others have answered.

**Fix.** A silent peer is left to rule 20 only in a group in which too few have answered.

**Cost.** That of [the wait for rights](core11-revoked-token-returns-beside-drained-nodes.md), in a few more cases.

**Test.** `TestAGroupOfFiveThatAMajorityHasAnsweredExcusesNoSilentMember`.
