# A revocation does not wait for a gateway that control does not know

State: open. A lead from the independent test of rights and secrecy, since reproduced. No fix has been tried.

**How it shows.** Control loses its data while a gateway is paused or cut off. `token revoke` then succeeds with only one node of three up, where it should get 504.
The gateway comes back among the two nodes that missed the change, and accepts the token until it reaches control or the third node.
By reading, the same follows `control forget` of a gateway that still runs, and for two gateways with one name. With the nodes up it lasts at most five seconds.

**Cause.** A change waits for the gateways that have a roll-call key. Those keys are not rows, so a recovery does not bring them back.

**A fix to try.** Keep each gateway's name in a row, with an id of its state folder. Or take every change to the nodes and wait out the lease, which adds six seconds to each.

**Test.** `TestARevocationWaitsForAGatewayThatARebuiltControlHasNotMet`, expected to fail. A fix will refuse its revocation, so the test must then require that 504.
