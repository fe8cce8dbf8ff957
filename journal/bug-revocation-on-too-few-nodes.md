# A revocation that most nodes missed is lost along with control and the gateways' state

State: open. Found by reading the recovery of control, and since reproduced. No fix has been tried.

**How it shows.** A token is revoked while two nodes of three are away. Then control's data, its saved map and every gateway's are lost, and the third node is down.
The two nodes confirm their rights, and the token works until the third returns.

**Cause.** A change that every gateway has taken is answered without waiting for the nodes.

**A fix to try.** Answer only once enough nodes have the change, as is done while a gateway is silent. Every change of rights would then get 504 while three nodes of a large cluster are down.

**Test.** `TestARevocationThatMostNodesMissedOutlivesControlAndTheGateways`, expected to fail. Such a fix will refuse its revocation, so the test must then require that 504.
