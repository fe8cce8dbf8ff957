# One machine's wrong clock ended keys early and let expired tokens push

State: fixed. Found by the independent test of the core, in a record of clients' requests.

**How it showed.** A machine with a gateway and a node had its clock set wrong while a third node was down. Even after that node's return, keyed writes applied twice and an expired token pushed.

**Cause.** The gateway's own clock broke the tie between the two nodes, so its machine voted twice. It then took its clock for right, and asked nobody for ten minutes.

**Fix.** A time that a majority of the nodes has told is counted on by the monotonic clock, and only such a majority changes it. The gateway asks each second while it has no such time, or its own clock differs.

**Wrong guess.** To give a tie to the last result, whatever that was. A review showed that with several nodes on a machine, one slow answer then left a sound gateway wrong.

**Limit.** A gateway that starts on that machine during the outage has one machine's word against another's. It goes by its own until the third answers.

**Cost.** One round of questions a second from each gateway while a node is down and the others' clocks differ.

**Test.** `TestAMachineThatIsAheadDoesNotVoteTwice` and `TestAnotherMachinesNodesDoNotOutvoteTheTimeForGood`.
