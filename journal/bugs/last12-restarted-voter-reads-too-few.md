# A restarted node waited for voters that were up, and never read them

State: fixed. No release had it. Found by the second independent test of the fixes to rights, and a review of the change.

**How it showed.** With control down, a node restarted beside a refilled one, or beside drained ones. When those stopped later, every request got 503. In a cluster of 70 nodes, `status` named the seven that are no voters as waiting, for good.

**Cause.** [The fix for a peer's visit](record11-peers-visit-ends-wait-without-rights.md) read only peers that were sure of their own rights, but waited for every voter. A node that is no voter never reads control for this.

**Fix.** A node reads just those that it waits for, whatever they say of themselves. A peer on a new disk has not answered for the member that it replaces. Only a voter reports such a wait.

**Cost.** While control cannot be verified, a restarted voter calls up to 62 others once each, and one that is down four times a second.

**Test.** `TestARestartedVoterReadsEveryOneThatAnswers` and `TestANodeThatIsNoVoterWaitsForNone`.
