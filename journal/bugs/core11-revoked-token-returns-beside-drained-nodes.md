# A revoked token worked again after one machine was put back beside drained nodes

State: fixed. Found by the independent test of the fixes to the core. `bbd1f11f` has it too.

**How it showed.** Two of five nodes were drained. A revocation reached those two and node1. They were stopped, node1's machine was put back with control, and the other two returned. A gateway that had missed the revocation took the token's push. With no drain it showed in 3 of 7 runs, once node1 had been refilled in a few groups, and in none of 12 after the fix.

**Cause.** A restarted node counted in full once its groups' members had answered. But rights are held by the voters, and none of those members had had the revocation.

**Fix.** A restarted node that makes a majority of the voters with nodes that share no group with it counts as waiting, until it has read the tables of a verified control or its disk is trusted. That takes the place of the rule for a node that holds no group.

**Wrong guess.** The first form also had the only node of a cluster wait, for nobody. A review found that, and that the cost takes no power cut.

**Cost.** Each voter reads the tables once more after its start. If nearly half of the nodes are down and hold no group, and another restarts while control is down or restarts too, gateways [refuse](record11-power-cut-beside-dead-nodes-refuses-all.md) until one of those returns or is removed, or disks are trusted. The others then hold the same bytes as in the case above. Such nodes have since ceased to be voters.

**Test.** `TestARestartedNodeWaitsWhileItsPeersMayAllHaveMissedAChange` and `TestTheOnlyNodeWaitsForNoOther`.
