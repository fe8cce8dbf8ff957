# A peer's short visit ended a wait, and brought no rights

State: fixed. Found by the independent test of the fixes to rights. `bbd1f11f` has it too.

**How it showed.** A token was revoked on two of three nodes, and one of those was put back. With control down, the other came and went. A gateway that had missed the revocation then took the token.

**Cause.** The visitor's answer about their groups ended the wait. But only gateways and control took rights from node to node.

**Fix.** Until it has read a verified control, a restarted voter counts as waiting while it makes a majority with those that it has met and not read, and those that share no group with it. It reads the tables of each of those that answers.

**Cost.** One call to each such peer after a start. If control cannot be verified, a peer that leaves within a quarter of a second is waited for.

**Test.** `TestAPeerThatHasAnsweredCountsOnlyOnceItsRightsAreRead`.
