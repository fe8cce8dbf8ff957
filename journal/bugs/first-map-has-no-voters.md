# A gateway that had only a cluster's first map could miss a revocation

State: fixed.

**Found by** reading, when [the list of voters](../rights-only-grow.md#who-confirms-a-copy) was made. It was shown with the real clients of control and stand-ins for the nodes.
A gateway is cut off with two of the first three nodes, before any gateway has written the list. Two nodes join. A revocation reaches those and the third, and is answered.

**Cause.** Without the list, each gateway counted by the nodes that it knew.

**Fix.** `control found` writes the list in the same transaction as the first map. A cluster that an earlier release founded has had it since its first gateway ran.

**Cost.** None.

**Test.** `TestAGatewayThatHasOnlyTheFirstMapConfirmsNoStaleRights`, `TestTheFirstMapNamesItsVoters`.
