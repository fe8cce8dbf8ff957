# A returning zone stayed away from groups that needed it

State: fixed. Nodes no longer take turns to start, so none stays away from a group that needs it. [The decision](../silence-and-trouble.md#no-turns-at-a-start) has the runs. What follows is about the turns, while they existed.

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

Later runs, at level 10 on 8 cores of a busy machine, also paused ten nodes of another zone for 8 s. In a fleet of 60 nobody waits, so one build was changed to make 18 of the 20 returning nodes do so.

| Nodes | Build | Pause after the start | Failed pushes in each return |
|---|---|---|---|
| 60 | Changed | None | 0 |
| 60 | Changed | 1.5 s | 44 and 61 |
| 60 | Plain | 1.5 s | 45, 30 and 26 |
| 60 | Plain | 5.5 s | 0 |
| 120 | Plain | None | 1 and 0, with a median of over 2 s before the return |

So such a pause fails pushes even with no turns. In the run whose logs were read, the nodes took 3 to 4 s to start, and then 3 to 4 s to [do without the silent peers](../../docs/protocol.md#a-restart).
A fleet of 180 failed pushes before each of four returns, and so showed nothing.

**What is left.** A node that waits looks at its peers every 2.5 s, and takes another second to find one silent. That is longer than a read waits. Looking more often would load the peers that the wait is to spare.
A second member that is slow but hangs up in time does not end the wait. A start costs processor time, so a fleet with none to spare still fails pushes then.

**Cost.** Beside a silent machine, most of a returning zone may start at once, which loads the other zones for some seconds.
