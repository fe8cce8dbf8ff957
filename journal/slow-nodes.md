# Slow nodes

**Problem.** A node was up or down, by a fixed 160 ms of silence. With 100 ms added to one node of three, p99 was 770 ms. With 500 ms it flapped, kept
taking its groups back, and hundreds of requests failed. A dead node cost less than a slow one.

## Measuring against the peers

| Option | Verdict |
|---|---|
| A longer fixed time | No one time suits both a rack and zones 30 ms apart |
| Accrual detection, from a node's own past | Not built. It learns that a lastingly slow node is normal |
| Comparison with the median node | Chosen. It needs no setting for distance, and blames nobody when the observer itself is slow |

A delay counts once in each 100 ms, however many messages it held up. Otherwise one pause would look lasting, and a node that pauses often would hide behind its bursts of quick answers.
The monitor reads no clock, so the simulator runs it, with ten faults at two distances between zones.

## What real machines showed, and the simulator had not

The simulator's scene had one group, on three nodes that all talk. Each of these came from a run on separate machines.

| Seen | Cause | Change | Afterwards |
|---|---|---|---|
| In the fleet, 10 s after a machine got 100 ms, its repositories' p99 was 321 ms | Most pairs of nodes exchange nothing for seconds at a time. The gateways knew, but the members, who decide, did not | A gateway alerts the members, who then measure for themselves | 50 and 63 ms |
| After a machine's death their p99 was 583 ms | The same. Also 4% of the links counted as slow, and a silent coordinator stayed until it was down unless both other members were well | That, and one well member is enough | 94 and 100 ms |
| A few reads took 500 ms for as long as a node was cut off | Packs were spread over all replicas by hash, the dead one too | Unwell nodes come last | None in the next run |
| On three nodes, 500 ms on one node failed 177 pushes. The same fault had failed none in an earlier run | It came 20 s after another node's fault. That node was waiting out its recovery, and counted as slow, so the slow coordinator stayed | A node that has been quick for 3 s is only recovering. A slow coordinator goes if one member is well | See [docs/slow-nodes.md](../docs/slow-nodes.md) |

For the first, we weighed having the slow node give up its groups. It learns of its own slowness from the same rare messages, so it would have been no sooner.
Taking the gateway's word would let one gateway with a bad link depose sound coordinators.

The simulator's test of the last case passed at first without the fix, twice. A sudden delay made the coordinator overdue, which deposed it by another rule.
Then the two other members never spoke, so neither found the other slow.

## How many repairs at once

Repairs ran two for each processor, less as the median live request slowed. The median does not show a queue that is there a tenth of the time.
The row `return`, with all servers on five cores at 250 pushes a second:

| At once | Current in, s | Live p99 over calm |
|---|---|---|
| 10 | 1.7 to 2.3 | 2.1, 2.6, 6.7, 7.0 |
| 2 | 1.9 to 3.0 | 1.7, 2.4, 8.3, 8.8 |
| 1 | 2.2 to 2.5 | 1.7, 2.1, 2.3 |

The time hardly changes, so the ten bought nothing. Replays now get half of the processors at most. Snapshots, which mostly wait, keep the old number.
That did not remove the high figures, which were 3.6 to 12 on a later build. They lie in the two seconds after the start, and reads are as slow as pushes.
We suspected the row's own `status`, but they stay without it. The node's start and its repair share the five cores with the gateways, which may be all; we did not profile it.

On separate machines, at 500 pushes a second and before that change, a node that had been away for four minutes was current within 17 s, and p99 was 2.3 times calm
for the first five. Nearly half of its processor time went to checking the objects of snapshots.

## The rows on five processors

The rows of [`scripts/targets`](../docs/bench.md#measuring-on-one-machine) ran on one machine of 8 vCPUs, with `SERVER_CPUS=0-4 LOAD_CPUS=5-7 RATE=250`.
That is a third of the processors for which the targets are set, at a quarter to half of the rate.

| Row | Target | Three runs, on three machines |
|---|---|---|
| `slow` | p99 at most 2× calm | 1.0×, 1.2×, 1.3× |
| `stall` | p99 at most 2× calm | 0.8×, 1.2×, 1.5× |
| `kill` | Slowest push 500 ms; p99 100 ms | 47, 53 and 80 ms; 24 to 48 ms |
| `silent` | Slowest push 500 ms | 81, 116 and 151 ms |
| `return` | Current in 10 s; p99 at most 2× calm | 2.7, 2.7 and 5.7 s; 3.6×, 6.8×, 11× (**missed**) |
| `return-late` (one run, of `132812a`) | The same | 27 s; 19× (**missed**) |
| `rejoin`; `rejoin-land` (one run each) | Current in 20 s | 8.7 s; 10.2 s |

In those rows the returning node shares its five processors with all the other servers, and repair slows them too.

## On separate machines

These runs are of `aab623d`. In none did a request fail, or a promise break.
The machines were AMD EPYC virtual machines on shared hosts, with a bare round trip of 1.3 ms.

Three nodes on machines of 8 vCPUs, and two gateways, took `quorate bench fleet --repos 5000 --aged 1000 --rate 300 --every 5s`.
Each fault lasted for 20 s, and the first five followed each other in one run. The table has the p99 of a push in each 5 s, in milliseconds.
The target is twice calm, within 10 s.

| Fault on one node | Before | 0 to 5 s | 5 to 10 s | 10 to 15 s | 15 to 20 s | The 5 s after |
|---|---|---|---|---|---|---|
| 100 ms is added | 19 to 34 | 321 | 23 | 22 | 20 | 21 |
| 5% of its packets are lost | 17 to 25 | 35 | 22 | 19 | 45 | 21 |
| Its link is capped at 10 Mbit/s | 19 to 24 | 186 | 68 | 23 | 26 | 23 |
| 500 ms is added | 18 to 22 | 1,292 | 23 | 26 | 23 | 26 |
| Its disk is capped at 10 operations a second | 22 to 23 | 27 | 24 | 24 | 34 | 26 |
| 100 ms is added to the node beside the gateways, with 30 ms between zones | 157 to 162 | 619 | 305 | 315 | 299 | 205 |

A node that started on an empty disk was full again in 43 s. Meanwhile the p99 was 83 to 258 ms, and the slowest push took 411 ms.
