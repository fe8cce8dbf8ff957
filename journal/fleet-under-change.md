# The fleet under change

## The questions

One machine of 32 cores can start 1,100 nodes, but cannot also give them 5,000 pushes and 25,000 reads a second, and its nodes share one disk and no network. So it cannot say:

1. whether a machine's death and replacement, and a zone's death and return, keep the p99 of the repositories that they touch within two and three times calm, at that load and on repositories with real data;
2. at what rate the fleet gives out, and what gives out first.

The earlier figures are of about 570 cores, and the ceiling's target names that size, so a smaller fleet would not answer the second.

## The first run

`972618fa`, on 564 cores: 1,092 nodes on 39 machines, 33 gateways, three controls and 24 generators. It held 1.8 million repositories, 100,000 of them aged.
These are single runs. The hosts stole a tenth of the nodes' processors, and up to half on single machines. Waits are in ms, and a failure counts as the timeout. The checker found no broken promise in 1.8 million pushes.

| At 5,000 pushes a second | Push p50; p99 | Calm p99 in that run | Failed pushes |
|---|---|---|---|
| Calm, 40 s | 19; 108 | | 0 |
| A machine dies, and is drained in 43 s: its repositories; the others | 31; 420, and 28; 424 | Spoilt, see below. 155 to 233 afterwards | 2,377 in two minutes, all `busy` at three gateways |
| The 10 s after a zone dies | 30; 1,147 | 140 | 0 |
| The 10 s after it returns | 186; 5,865 | 140 | 139 |

| Pushes a second | Push p50; p99 | Failed |
|---|---|---|
| 7,500 | 43; the timeout | 9%, nearly all unsent by a generator |
| 10,000 | 49; 2,619 | 0.9%, `busy` at gateways |
| 12,000 | 121; the timeout | 18%, the same |

**The rig's faults.** Two gateways lost half of their processors to the host, refused much of their share, and were left out from the zone's run on.
The busiest repository's generator took minutes over its check, so its tenth of the load is missing from all rows but the first of each table.

**A zone's death.** For the first 0.4 s the p90 was 260 ms. It rose to 1,100 just as declarations of absence, claims of idle groups and the gateways' alerts began, and the machines went from 35 to 80% busy.
So the failovers themselves were not the trouble. All three are now spread out or left out when many nodes fail together. A single machine's death still gets them at once.

**Its return.** Every machine was 85 to 99% busy for seven seconds, the survivors too. A returning node used 1.1 s of processor time, and each survivor 0.9 s more than usual, where a node has 0.28 core.
No function had over 13%. We had expected a hot spot, and there was none: the work has to be spread over time.
By reading, there was also a livelock. Each word of a restart voided the acknowledgements of all of a coordinator's groups, and a survivor heard about a hundred in three seconds. It now voids only those of the teller's groups.

**Calm.** Saving watermarks every 5 ms took 7% of the nodes' time. The gap now follows the number of peers.

## The second run

The question is whether those changes, and the turns that starting nodes now take, bring a zone's death and return within three times calm, and whether the gateways' new bound raises the ceiling.
One machine cannot say: the cost was in the messages of 1,092 nodes, at a load that it cannot carry.

It ran `77fbc9ff` on a fleet of the same shape. [The manual](../docs/fleet.md) has the figures. A replacement and a zone's death came near their targets, and two things did not.

**The zone's return failed more pushes than before,** though the machines were only a third busy. Every failed request was of a group with a member on one surviving machine, which lost 50 to 65% of its processors to its host in those seconds.
Those groups had one sound member. Taking turns makes that state last 25 s longer, which is its cost.

**One machine's silence slowed everybody.** When 28 nodes were paused, the other machines went from 27 to 62% busy, and the p99 of repositories that had no copy there rose to 690 ms.
A fifth of the nodes' extra time was in the heartbeat's ticks, and a sixth in dials and handshakes. Each process pinged all its peers when any one went down, and nearly every process has a peer on any machine.
A machine that was short of processors also lost 14,559 connections in two minutes.

## The third run

The question is whether a machine's death stops slowing the others if all peers are pinged only when an eighth are down, and a silent connection is kept for five seconds.
The cost grows with the number of pairs and was in the network, so it needs the fleet. Fewer repositories will do.

Both builds ran once on the same 300,000 repositories, the old one first, with narrow listings. The same three machines were paused for 10 s each. The hosts were noisy: a bare round trip's p99 was 77 ms in the first run and 56 in the second.

| | `c522531c` | With both changes |
|---|---|---|
| Storage machines busy: calm; the peak after each pause | 28%; 49, 45, 38 | 27%; 29, 30, 29 |
| Calm p99 | 644 | 327 |
| p99 on the paused machine's repositories | 2,168; 859; 544 | 293; 912; 400 |
| On the others | 843; 555; 327 | 276; 376; 285 |
| Connections ended | 1,730 | 116 |

The processors show the gain, and the waits are too noisy to. The two changes were not run apart.

A zone's death and return followed, by when the hosts stole 17%, and 78 pushes failed before any fault. So it is still not known what a return costs on sound machines.

## The ceiling in the second run

Runs of 20 s, in this order. All refusals were a gateway's `busy`, and in each run the worst gateway lost 32 to 60% of its processors.

| Pushes a second | Listings | Push p50; p99 | Refused |
|---|---|---|---|
| 7,500 | Full | 28; 2,646 | 1.0% |
| 7,500 | Narrow | 28; 483 | 0.3% |
| 10,000 | Narrow | 39; 607 | 0.4% |
| 12,000 | Narrow | 39; 302 | 0.3% |

## What is left

- The busiest repository's generator did not end in time in most runs, even with a quicker check. So its waits are missing, its history is unchecked, and in later runs it may have sent nothing. We did not find out why.
- A starved gateway refuses requests that another could serve, before generators leave it.
- A returning node waited for its turn though one of its groups had a silent member. That is [fixed](bugs/overload-returning-zone-waits-beside-silent-node.md).
- Nodes call each other slow 400 times a second in a calm fleet.
