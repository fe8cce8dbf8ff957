# A returning zone stayed away from groups that needed it

State: fixed, as far as one machine can show.

**Found by** [the fleet's runs](../fleet-under-change.md). A zone's return failed 881 pushes, all in groups whose second member was on a starved machine.

**Cause.** Nodes that start together take turns, for 25 s in that fleet, unless one of their groups lacks a majority. A node judged that by whether its peers' ports took a connection.
The kernel does that for a paused or starved process too. So a group with one sound member waited for its third to have its turn.

**Fix.** The node closes its half of the connection, and counts the peer only if that hangs up within a second. This needs the peer's process, but no handshake, and earlier releases do it too.

**Runs.** `scripts/fleet` on 8 vCPUs, of which the host stole about 40%. None had a silent second member, which only the test has.

| Nodes | Pushes a second | Calm median, ms | Failed pushes in each return |
|---|---|---|---|
| 60 | 40 | 43 and 53 | 0 and 0 |
| 120 | 15 | 45 and 40 | 0 and 0 |
| 120, before the fix | 100 | 492 | 476 |

The last was starved before any fault, and its clients could not even connect to the gateways. It says nothing about the fix. The fleet of 1,092 has not been run again.

**What is left.** A second member that is slow but hangs up in time does not end the wait. A start costs processor time, so a fleet with none to spare still fails pushes then.

**Cost.** Beside a silent machine, most of a returning zone may start at once, which loads the other zones for some seconds.

**Test.** `TestANodeIsNeededOnceAnyOfItsGroupsLacksAMajorityThatListens`.
