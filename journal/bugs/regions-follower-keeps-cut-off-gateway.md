# A follower kept using a gateway that was cut off from its nodes

State: fixed.

**Found by** the independent test of regions. Half of a follower's repositories were refused, though the primary's other gateway served all.

**Cause.** A follower chose among all addresses that answered greetings, which such a gateway does.

**Fix.** Each greeting says how many groups its gateway cannot reach. The follower chooses among the addresses with the fewest.

**Cost.** A gateway that misses one group more than another gets none of a follower's calls. Calls that are under way when it is cut off still fail.

**Test.** `TestAGatewayThatIsCutOffFromItsNodesIsTheLastChoice`.
