# One machine's wrong clock ended keys early and let expired tokens push

State: fixed. Found by the independent test of the core, in a record of clients' requests.

**How it showed.** A machine with a gateway and a node had its clock set wrong while a third node was down. Even after that node's return, keyed writes applied twice and an expired token pushed.

**Cause.** The gateway's own clock broke the tie between the two nodes, so its machine voted twice. It then took its clock for right, and asked nobody for ten minutes.

**Fix.** A tie goes to the time that was last agreed, counted on by the monotonic clock. While the nodes that were not heard could outvote the result, the gateway asks again each second.

**Limit.** A gateway that starts on that machine during the outage has one machine's word against another's. It goes by its own until the third answers.

**Cost.** One round of questions a second from each gateway while a node is down and the others' clocks differ.

**Test.** `TestAMachineThatIsAheadDoesNotVoteTwice`.
