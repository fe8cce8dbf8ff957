# Silence closes nothing, and a node reports its own trouble

This decision stands. It replaces the closing of silent connections in [transport.md](transport.md), the gateways' alerts in [slow-nodes.md](slow-nodes.md),
and the turns at a start in [fleet-under-change.md](fleet-under-change.md).

## The problem

On 378 and on [1,116 nodes](where-the-time-goes.md), a zone's return failed thousands of pushes. Every connection across the cut had been closed, and both ends dialled again at once.
Three grey failures were routed around late or never: a lossy machine, a coordinator that reached only the gateways, and noisy hosts, on which 78% of the nodes ended up marked as slow.

The trials below run 18 to 90 nodes in network namespaces on one machine, with a router between them that drops packets silently. Unless a table says otherwise,
that machine was very busy, so counts are worth more than times.

## Connections

| Option | Verdict |
|---|---|
| Close after five seconds, and pace the redials | What we had. Two rounds of pacing left the handshakes, and only moved them |
| Close after a minute | Not built. A longer cut has the old storm, and a connection that a firewall has forgotten stays dead for that minute |
| Never close | TCP's backoff put the return off by about 6 s after a cut of 20, and a forgotten connection would never heal |
| **Keep it until a new one works, and bound the backoff** | Chosen. A silent pair still dials, but shakes hands only if TCP connects and the old connection then stays silent for 1.5 s |

One zone of 90 nodes is cut off for 20 s. The counts are for one node, in the 20 s after its return. These are single runs, at two fifths of the capacity that each measured.

| Build | Handshakes | Dials during the cut | Writes of notes: cut + return | p99 after the return |
|---|---|---|---|---|
| `db2a2700` | 24.5 | 172 | 83 + 29 | 2,419 ms |
| With this change alone | 0 | 186 | 84 + 12 | 1,868 ms |
| With few partners too, twice | 0 | 62; 66 | 3 + 5 | 54; 80 ms |
| That, with TCP's own timeouts, as before Linux 6.15 | 3.8 | 75 | 3 + 5 | 12 ms |

So by itself it removes the handshakes and halves the return's processor time (0.22 s to 0.11 s a node), but the notes and comparisons still fill the machine.
With few partners the file of notes is written eight times, so we left it and `reviewAbsences` as they are. A fleet that has yet to gather its groups still pays for them.

The last row has the lowest p99, perhaps because its pairs come back over some seconds and not within one. It is one run, and the calm p99 of these runs went from 13 to 86 ms.

Keeping a connection brought three problems that closing had hidden.

- **Old messages.** A coordinator asks every member, up or not. Nothing is now queued during an outage, and a bit in the header tells a peer that slept through it.
- **A round trip of 20 s.** As a sample it would have made the limit on silence 80 s. It is dropped, unless a later ping takes as long.
- **An old acknowledgement passed for an answer.** See below.

## A lossy machine

One machine of nine, with 72 nodes in all, loses 5% of its packets each way. The cells are for its repositories, from 5 s into the loss, in single runs.

| Build | Calm p99 | p99 | Slowest |
|---|---|---|---|
| `db2a2700` | 118 ms | 214 ms | 347 ms |
| With few partners, and TCP's least timeout of 200 ms | 12 ms | 22 ms | 210 ms |
| With a least timeout of 20 ms too | 18 ms | 24 ms | 84 ms |

So partners that talk often are what moves the groups, and the shorter timeout helps the few pushes that still meet a loss.
In the last two rows the gateway and the load had three cores. With one, as in the first row, that core is 85% busy in either build. Other work on the machine then took the calm p99 to 68 ms or more,
and the p99 to 83, 160 and 464 ms. Six such runs were not calm even before the fault.

## A coordinator that is cut off

| Option | Verdict |
|---|---|
| Add the age of unanswered requests to the reported round trip | Not built. When a zone is lost, half of every node's requests are unanswered |
| End a term whose members are overdue | Not built. Each false alarm would cost a failover, and each group would find out by itself |
| **One bit: no peer answers** | Chosen. Only gateways hear it. The members still go by their own pings, so a false alarm deposes nobody |

| Build | Slowest push |
|---|---|
| `6adb15dc` | 1,200 to 1,900 ms |
| The bit, and a ping once a request is 20 ms late | 500, 654, 656 ms |
| With an answer that must cover the ping, and a cut-off coordinator that refuses gateways | 77, 558 ms |
| With a roll call whenever a second peer is overdue | 82, 62, 61 ms |

**Wrong guess:** that a rise of the peer's count of batches shows that it hears us now. An idle peer's first batch tells of what it heard long ago. In a one-way cut that batch is
its ping, so the node took each peer for well just as that began to doubt it. The simulator could not show this, as its pings are not the transport's. We then made the same mistake again,
by skipping the roll call if any round trip had ended lately.

## Marks

A relapse used to keep the mark for up to 320 s, and with it a ping each second and the node's exclusion from reads. Now it delays only the return of the node's groups.
With nine machines that each had a bad second in 40, the gateway marked 11 to 15 of 18 nodes before, and at most 4 at any time afterwards, and none at the end.

The simulator's lossy link then kept its groups in one scenario. Its samples had overlooked a stall whenever a quicker message overtook the stalled one, which TCP does not allow.
We first added a rule to the monitor, and took it out when the trace showed that. With true samples another scenario showed a real flaw: after a fault of its own, a node went on reporting
the round trips to peers that it rarely talks to. An old sample now counts for no more than the worst recent one.

## What was deleted, and what was not

| Mechanism | Now |
|---|---|
| Five pings a second from every peer to a node with a slow write | The node reports a stall, a hang and their end |
| A ping a second from every peer to a node that repairs | It reports the end |
| Gateways' alerts to members | Deleted. Partners talk often, and ping after 20 ms |
| Ticks for each silent peer | None after the first second |
| `Silent`, by which a member has the others ping a silent one | Kept. Two members of an idle group send each other nothing, and only its own declaration excuses a node's restart |

## No turns at a start

Nodes that started together waited up to 25 s for a turn, and [a group that lost another member meanwhile](bugs/overload-returning-zone-waits-beside-silent-node.md) failed pushes.
The turns spread work that grew with the fleet. With few partners a zone's start costs each survivor about four handshakes at any size, so we deleted them, rather than have a waiting node look more often.

## What still stands in the way

Ninety nodes took 300 pushes a second through these faults, in two runs on the busy machine. No push failed. Cells are the p99 of ten seconds, in ms, and for a machine that of its repositories.

| Cores | Calm | A machine is paused; resumes | It is killed; restarts | A zone is killed; restarts |
|---|---|---|---|---|
| All nodes share five | 30 | 45; 21 | 14; 29 | 46; **384** |
| Two for each surviving zone, and one for the third | 184 | 41; 61 | 119; 140 | 22; **345**, and the slowest took 3,710 |

A zone's restart misses its target of three times calm in both. In the first run, the thirty starts took the survivors' cores for four seconds. In the second, the waits began only after four seconds.
We guess that the zone then got its groups back while its one core was still full. Neither was profiled, and neither was run with the turns for comparison, as those began only beyond 32 nodes.

The failover's own steps are unchanged: a pre-vote, a claim and a settle for the first push to each group. Only the wait before the first ping is shorter, at 20 ms where it was up to 250.
