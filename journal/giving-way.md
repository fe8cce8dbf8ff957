# Moves and returns give way to pushes

This decision stands.

## The problem

Moves and repairs were bounded by the work in progress. Such work fills whatever processors there are, and on a machine with 28 nodes and eight cores even one piece for each node does.

## A drain that fails pushes

We drained ten of 90 nodes on two cores, with 5,000 repositories in 2,048 groups. 2,317 requests failed, and the drain had not ended after two minutes. No rule of the protocol was at fault.
`--moves-per-node` counted only repositories, so all 682 groups began at once, and their retries filled the processors. Counting messages by kind showed which. Here ten of 60 nodes are drained, for 24 s at 50 pushes a second:

| | Before | After |
|---|---|---|
| Questions whether a copy is done; abstentions | 52,700; 33,400 | 14,900; 440 |
| Pre-votes, mostly by members that took themselves for the better coordinator | 35,900 | 9,600 |
| Pings and their answers | 30,500 | 14,500 |
| Push p99, where calm is 20 to 25 ms | 3.9 s | 1.9 s |

Three changes were measured together. A group counts as up to 64 repositories, a member remembers whom the others are loyal to, and a copy gets half a second before it is asked about.
Neither run failed a push. Both filled the two cores: three pretended machines shared each, and every one took the core for its own.

## Pacing

| Option | Why not, or why |
|---|---|
| Fewer pieces at once | One for each node is already too many |
| Rest after each piece, in proportion to its time | A coordinator's piece includes the learner's rests, so the two compound |
| **A rate of repositories, by the node's part of its machine and the delay of short work** | Chosen. One number serves coordinators and repairs |

A repository that is being pushed to is not paced. With a floor of 50 a second for each core, a drain among 1,092 nodes took 43 s, and failed no push of its own. The p99 was 420 ms, against 150 to 230 just afterwards.
Most of it ran near the floor, so we halved that. Indexing for landings was 23% of the receiving nodes' time.

The probe of the delay woke a node a hundred times a second, even with no pushes. That raised a bystander's use from 0.015 core to 0.021, so it now runs only beside pushes.

## A zone's return

With paced repairs, 364 returning nodes still gave a p99 of 5.9 s, and 139 pushes failed. Each of the other nodes spent 0.5 to 0.9 s more, and had 0.28 core. No function had over a tenth of that, so it had to be spread.

| Option | Why not, or why |
|---|---|
| Each node takes its peers back one at a time | It learns who calls only after the handshake. Gateways would see nodes that are up, and abstain in most groups |
| A random wait at every start | A lone node would wait for nothing |
| **Nodes that start together take turns through control** | Chosen. It also spreads the opening of stores, the gateways' handshakes and control's work |

The price is that a second failure may find a node waiting. So the node sees every 2.5 s who listens, and the planner names the nodes that others wait for.
Our first version also ended the wait after one missed heartbeat of the planner. But a zone brings a member of control back with it, and so an election.

Reading the code showed a second cause. Word of any restart voided the acknowledgements of all of a coordinator's groups, about a hundred times in three seconds. It now voids only those of the teller's groups.

## The result

[fleet-under-change.md](fleet-under-change.md) has the runs. A drain took 51 s, with a p99 of 157 ms on its repositories and 152 on the others, against 132, and none failed.
In a zone's return one surviving machine was about half busy, where it had been 83%. But 1,122 pushes failed, all in groups with a member on one machine that its host was starving.
Such a member still listens, so the returning nodes went on waiting. **The turns probably prolonged that outage.** A node should learn from the gateways that a group is failing.
