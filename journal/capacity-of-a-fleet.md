# Does capacity grow with machines?

## The question

One machine shares its processors and its loopback among all nodes, so it cannot say what gives out first when each node has a machine, nor whether four times the machines take four times the pushes.
The target is 25,000 pushes a second over 300,000 repositories, with none failed and a p99 under 250 ms, at 0.8 of linear growth. The aim is 50,000. The smallest clusters that can say are one of 9 nodes and one of 36.

## The method

Each node and each gateway had a virtual machine of four processors and 16 GiB. The build was `9e169958`. There were 300,000 small repositories, no reads, and an open loop of 20 s after 5 s of warm-up, with HTTPS, fsync and all checks on.
These are single runs. The hosts stole 6 to 11% of the nodes' processors on average, and half on the worst. The network was tunnels in user space, which cost each machine about half a processor. No run that we read broke a promise.

## Nine nodes and five gateways

| Offered, a second | p50, ms | p99, ms | Failed | The nodes' machines, busy; the busiest |
|---|---|---|---|---|
| 5,000 | 22 | 77 | 0 | 53%; 64% |
| 6,000 | 26 | 134 | 0 | 54%; 69% |
| 6,000, from four generators that lost up to half of their processors | 34 | 1,038 | 0 | 57%; 69% |
| 7,000 | 48 | 1,943 | 0 | 63%; 78% |
| 10,000 | 274 | The timeout | 17% | 69%; 81% |

**The nodes' processors give out first,** at about 2,100 replicas' runs a second on each. The gateways were half idle. A run cost 0.7 ms:

| Of a node's time at 10,000 | |
|---|---|
| Checking objects | 17% |
| The collector. The default budget stops at 2 GiB, and the heap was 1.5 | 16% |
| System calls | 15% |
| Loading a cold repository's state, for a quarter of the runs | 6% |
| Writing the log | 4% |

At 7,000 the two busiest repositories had a median of 180 and 216 ms, where the rest had 43. At 10,000 the gateways told pushes to any repository `busy`, also where its nodes had time.

## 54 nodes and 22 gateways

Six times the nodes would take 36,000 if growth were linear, and 0.8 of that is 28,800. Each generator has its own repositories, so each has its own p99.

| Offered | Zipf | Failed | The generators' p99s, ms |
|---|---|---|---|
| 25,000, from 14 generators | 1 | 0 | Nine had 105 to 266. Three that lost half of their processors had 613 to 1,691. Those of the two busiest repositories had 533 and 2,325 |
| 25,000, from the 11 soundest | 1 | 0 | Seven had 86 to 103. Two that were robbed had 229 and 255. Those of the two busiest repositories had 441 and 607 |
| 32,000, from the same | 0.8 | All at one generator, which lost 36% of its processors and collapsed | The other ten sent 29,300 a second, and had 98 to 166 |

In the second run, the gateways' own logs give 18 ms at the median and 269 at p99, over all 626,000 pushes. The nodes' machines were 45% busy, and those of the busiest repositories up to 79%.

So the fleet grows at 0.8 of linear or better while no repository stands out, and took 25,000 with no failure. **The p99 is missed because of the busiest repositories.**
Under Zipf's law the first takes 7.6% of any load, which is 1,900 pushes a second here, and nearly all that one of these machines can do. More machines do not help it. 50,000 was not tried, as that repository alone would need 3,800.

## A wrong guess about the busiest repository

A repository has one entry in flight, so we guessed that a pack of megabytes holds up every push behind it. One repository took 2,500 pushes a second on a quiet machine, with three cores for each node, with and without packs over 50 KB.
The p99 was 60, 25 and 34 ms with them, and 27, 28 and 18 without. Large packs add tens of milliseconds, not hundreds. On the fleet, its nodes were short of processors: they also had their share of all other repositories.
Placing by load moves those away, but not within a run of 25 s.

## Machines of eight processors

The question is whether the busiest repositories stay within the p99 once a machine has room for one of them beside its share of the others, and what gives out next. 27 nodes are the fewest that should take 25,000 with a third to spare.

`8ae4e04c` ran on 27 nodes and 12 gateways, with eight generators. These are single runs, and each generator has its own p99.

| Offered | Failed | The busiest repository's generator | Five others | The two that were robbed of 30% or more | Nodes' machines, busy |
|---|---|---|---|---|---|
| 25,000 | 10,352, all at one robbed generator | 155 | 86 to 111 | 154, and the timeout | 33 to 61% |
| 30,000 | 0 | 288 | 148 to 216 | 279 and 601 | 36 to 71% |

So the busiest repository fits. The robbed generators' bare round trips were 43 to 168 ms, so the next run needs more generators, with less for each to do.

## The collector's 16%

We made that load at a quarter of its size: 25,000 repositories on each of three nodes, a quarter of the budget, and 525 pushes a second. The nodes were profiled for a minute, after 40 s of load.
These are single runs on four cores of a busy machine.

| The budget, as at full size; the most garbage | The collector's share | The nodes' ms for a push | A node's memory, MB |
|---|---|---|---|
| 2 GiB; 10 s of it | 15.7% | 2.34 | 464 |
| 4 GiB; 10 s | 12.9% | 2.21 | 874 |
| 4 GiB; 30 s | 8.2% | 1.95 | 867 |

We had expected the budget alone to do it. But the caches grow with it, and 10 s of garbage did not fill the rest. Both changes stand. They were not run on a fleet.

The default is larger only for a process that is told of no sharers, and is still at most a quarter of the machine. So `up`, and 15 nodes with `--sharers 15`, keep their budgets.
We did not lift the limit altogether: the systemd units pass no `--sharers`, and an operator with a node for each disk may have overlooked it.

## The release

`20242534` ran on 9, 27 and 54 such nodes, with 7, 14 and 17 generators. [The manual](../docs/fleet.md#capacity) has the table.

**25,000 pushes a second are met, with a p99 of 105 ms, but not at 0.8 of linear growth.** Nine nodes took 11,000, so that needs 27 to take 26,400. At 25,000 their p99 was 376 and 851, and 130 and 218 without the busiest repository.
In the first of those runs, the hosts stole 17 to 34% of the three busiest nodes' machines. The rehearsal above, on sounder ones, had 155 for that repository's generator.

At 50,000 the 54 nodes' machines were about 35% busy, and the busiest repository's 66%. Sixteen generators sent 44,000 pushes a second with no failure, which is 0.67 of linear, with room to spare. The first ran out of its 16,000 connections, with 28% of its processors idle.
We took no profile there, so we do not know whether the repository or its generator gave out first. Its bare round trip had a p99 of 213 ms, where the others' had 16 to 37.

A run at 50,000 with a flatter Zipf of 0.8 counts for nothing: we stopped the servers before the generators had ended, so its history was never checked.
