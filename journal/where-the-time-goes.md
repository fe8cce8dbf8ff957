# Where a push's time goes, at full size

## The question

Earlier runs of the fleet gave a push's whole wait, and profiles of the processors. Neither says in which step a push waits, nor why the slowest are slow.
One machine cannot say: it starves 60 nodes at 200 pushes a second, and has no network. So this needs the brief's own size: 1,100 nodes, 1.8 million repositories, and 5,000 pushes and 25,000 reads a second.

## The method

1,116 nodes ran on 36 virtual machines of eight cores, in three zones, beside 15 gateways with HTTPS, three controls and nine generators: 404 cores in all.
A machine for each node was not to be had, so "a machine" below is 31 nodes, and holds a copy of 7% of the load. There were 1.8 million repositories, 10,000 of them aged.
`scripts/fleet-machine` ran each load, and `STEPS=1 scripts/fleet-report` joined each push to its line in a gateway's log. The steps add up to the push's wait.

These are single runs. The hosts stole 16 to 18% of the nodes' processors, and over half on the worst machine. The network was tunnels in user space. The checker found no broken promise in 1.9 million pushes.

**The limit.** A push needs five round trips: two from the client, one to find the repository's position, and two to commit. It also needs one synced write, and 0.57 ms of computing.
Between idle machines a round trip took 1.6 ms, and a synced write 0.2 ms. That makes **8.8 ms**. Under load the generators' bare round trip was 3.9 ms, which makes 20 ms.

## Before the work on faults (`db2a2700`)

Times are in ms. A step's cell has its median and its p99. A failure counts as 10 s in the whole, and is left out of the steps.

| | Calm, 20 s | A machine is paused: its repositories | It restarts empty, 30 s: the same | A zone is cut off, 10 s | It returns, 10 s | 25,000 pushes a second, no reads |
|---|---|---|---|---|---|---|
| **Whole push** | **29; 110** | **34; 205** | **41; 583** | **63; 2,594** | **127; the timeout** | **39; 978** |
| Over the limit of 8.8 | 3.3; 12 | 3.8; 23 | 4.7; 66 | 7; 295 | 14; 1,100 | 4.4; 111 |
| In the generator | 0.3; 4 | 0.3; 17 | 0.3; 5 | 0.4; 14 | 0.4; 1,682 | 0.4; 80 |
| GET in transit | 4.0; 21 | 3.8; 55 | 4.2; 23 | 5.2; 107 | 6.4; 5,613 | 4.6; 443 |
| Advertisement | 7.0; 42 | 7.6; 72 | 11.3; 144 | 16; 755 | 16; 1,691 | 8.6; 94 |
| POST in transit | 4.0; 20 | 3.8; 47 | 4.2; 22 | 5.1; 80 | 6.0; 1,150 | 4.6; 273 |
| Commit | 11.2; 54 | 13.1; 110 | 17.2; 455 | 28; 1,983 | 22; 2,062 | 15.5; 256 |
| The rest in the gateway | 0.1; 4 | 0.1; 3 | 0.1; 4 | 0.1; 173 | 0.1; 40 | 0.1; 4 |
| The longest step of most of the slowest 1% | Commit, 55% | Commit, 53% | Commit, 99% | Commit, 92% | GET in transit, 99% | GET in transit, 51% |
| Failed pushes | 0 | 0 | 0 | 1 | 5,206, and about 1,400 later | 0 |

Each run has its own calm, and the noisiest had a p99 of 826. A machine that was killed gave 1,515 on its repositories and 1,486 on the others, of which 97% was in transit to a gateway, so that row says nothing of the product.
One of ten generators lost 38% of its processors in the first run and failed a fifth of its work unsent. Its waits are left out, and it was not used again.

**What the machines did,** as parts of their processors' time.

| | Computing, outside the kernel | In the kernel, mostly sending | Waiting for a disk | Stolen | Idle |
|---|---|---|---|---|---|
| Nodes, at 5,000 with reads | 10% | 20% | 1.2% | 18% | 51% |
| Gateways | 23% | 31% | 0 | 10% | 36% |
| Nodes, at 25,000 | 23% | 30% | 2.9% | 16% | 28% |
| Gateways | 22% | 30% | 0 | 11% | 37% |

The nodes' own processes used 12.7 ms for a push and its five reads, where a saturated machine needs 1.2. By their profile 28% of that was waking and polling, 20% messages, 15% the protocol, 11% the log and 8% checking objects.
A synced write took 1.7 ms on average. So of a typical push's 29 ms, about 1 is computing, 2 are on disk, and **26 are five round trips**, each of which took three times as long as between idle machines.

**Why the slowest were slowest.** A machine counts as robbed in a second in which its host stole 30% or more.

| On the push's way | Part of all pushes, calm | Of the slowest 1% | Their own p99 | Of the slowest 1% at 25,000 |
|---|---|---|---|---|
| A robbed generator or gateway | 13% | 53% | 125; 171 | 82% |
| Two robbed replicas | 12% | 20% | 119 | 17% |
| The first replica robbed | 11% | 7% | 98 | 0.2% |
| A pack of over 512 KiB | 0.1% | 5% | 525 | 0.3% |
| One of the ten busiest repositories | 11% | 8% | 100 | 0 |
| None of these | 52% | 7% | 68 | 0, and their p99 was 98 |

- **Calm:** slower machines make four fifths of the tail. One slow replica of three costs nothing, as it should.
- **A zone's cut is no slow failover.** Groups whose first replica was in that zone waited no longer than the others. Every group now needed both survivors, and for five seconds the survivors' machines went from 40% busy to 47 to 68%, declaring 36,000 absences.
  On the machines that lost half of their processors, that was all that they had: their repositories' p90 was 507 to 2,434 ms, against 141 to 165 on the soundest machines.
- **Its return:** 48,000 absences were withdrawn, after 73,000 connections had ended. Handshakes took 11% of the nodes' time and repair 12%. The gateways' lines then overflowed, and stayed long for 25 s.
- **The empty machine** was 72 to 88% busy for over a minute, and the cluster was healthy when it was next asked, 95 s after the restart. Each of its nodes had about 4,800 repositories to copy.
- Nodes called each other slow 300 to 500 times a second throughout.

**Phases that every machine goes through.** All 1,116 nodes were healthy 12 s after they were started. The ten generators each made 180,000 repositories: half had finished after 91 s, 90% after 109 s and the last after 113 s.

## What follows from it

The machines mostly wait, and for the network. The calm wait is within 1.5 times what this network gives under load, so only fewer round trips could shorten it. The faults are where it is 60 to 1,000 times the limit,
and there the cause is work that grows with the number of pairs of nodes. So that work comes first, and then the refill.

## After it

The question is whether few partners, connections that outlast silence, batched refills and the new gate bring those faults near calm at this size. The scripts on one machine say so for 90 nodes.

A new fleet of the same shape ran `c1eed8c7`, on other hosts, which stole 15 to 20% of the nodes' processors. The checker found no broken promise in the 1.5 million pushes below.

**The busiest repository is missing.** Its generator lost half of its processors to its host and collapsed, in three runs. In a fourth, on another machine of four cores, it collapsed before any fault and never ended.
So these rows have about 4,200 pushes a second, and 3,700 in the run of the pause and the kill, where a second generator collapsed. The collapsed ones still sent some load, and over a thousand failed handshakes a second.
Without the busiest repository's generator, the earlier build's calm p99 was 101, its cut 2,234, and its return failed 4,394 pushes.

| | Calm, 20 s | A machine is paused: its repositories | It is killed: the same | It restarts empty, 30 s: the same | A zone is cut off, 10 s | It returns, 10 s |
|---|---|---|---|---|---|---|
| **Whole push** | **32; 148** | **33; 227** | **37; 141** | **41; 285** | **43; 348** | **37; 299** |
| That run's calm p99 | | 116 | 124 | 220 | 148 | 148 |
| Over the limit of 8.8 | 3.6; 17 | 3.8; 26 | 4.2; 16 | 4.6; 32 | 4.9; 39 | 4.2; 34 |
| In the generator | 0.5; 16 | 0.4; 4 | 0.5; 10 | 0.5; 16 | 0.4; 8 | 0.5; 10 |
| GET in transit | 4.8; 53 | 3.7; 13 | 5.5; 26 | 5.2; 37 | 5.2; 25 | 4.9; 31 |
| Advertisement | 6.5; 33 | 7.1; 87 | 7.5; 51 | 8.8; 84 | 10; 86 | 8.2; 89 |
| POST in transit | 4.8; 45 | 3.8; 13 | 5.5; 27 | 5.2; 35 | 5.1; 22 | 4.8; 30 |
| Commit | 11.9; 50 | 14.6; 153 | 13.6; 84 | 14.9; 182 | 18; 245 | 15; 189 |
| The longest step of most of the slowest 1% | In transit, 70% | Commit, 81% | Commit, 75% | Commit, 88% | Commit, 91% | Commit, 80% |
| Failed pushes | 0 | 0 | 0 | 0 | 0 | 0 |

**The worse run.** The zone was cut again when the hosts were noisier, and calm was 365. The cut gave 726 and the return 740. In the cut's first seconds **19 pushes were told `busy`,** which misses the target.
In that run a machine that lost 5% of the packets that it sent had 233 on its repositories, against their calm of 276.

- A cut now has 3,900 absences where it had 36,000, and next to no connection ends. Heartbeats fell from 33,000 a second to 6,800.
- **The emptied machine:** half of its 31 nodes had no repository left to copy after 11 s, 90% after 14 s and the last after 17 s. It was 90% busy until then, and then calm. So it was computing, and has no long tail.
- Nodes' machines were 30% busy, 19% of it in the kernel, and waited for a disk for 1.3%. The nodes used 14 ms for a push and its reads, as against 13 in the same run before, so the calm path has gained nothing here.
- In the calm, three quarters of the slowest 1% had a robbed generator. In the cut and the return, over half had no robbed machine on their way, and 29% were to the ten busiest repositories, which had 11 to 14% of the pushes.
- Making the repositories took longer, at 139 s for half of the generators and 169 s for the last. We do not know whether that was the hosts or the build.

### What stood in the way then

- The tail beside a fault is now in `commit`, at three to five times its calm. The gateway's log cannot say what a coordinator waits for, so the next measurement needs that step split too.
- A paused machine's repositories are at twice their calm, as before. Its pushes must first find that it is silent.
- The busiest repository needs a generator of its own with eight sound cores, or several that share it.
- Nodes still call each other slow 160 to 200 times a second in the calm. On these hosts much of that is true.

## After the work on failover and the gate

The question is whether taking over a silent node's groups ahead of need, and a gate that tells waiting from working, bring a paused machine and a zone's cut near calm at full size, with the busiest repository in the load.
A drain, a zone's restart, a slow disk and a machine that is cut off from the other nodes have never been run at this size.

A new fleet ran `c384f7fb`: 1,080 nodes on 72 machines of four processors, which their hosts robbed less, by 6%. It had 16 gateways and 13 generators, chosen from 17 by their stolen time. The first table has each machine's fault.
The checker found no broken promise in 1.9 million pushes, and no fault failed one. **Every fault of one machine now stays within twice the calm,** and most within 1.4 times. A zone's return does not.

| Fault | Calm, in the same run | On the repositories that it touches | On the others |
|---|---|---|---|
| A machine is killed | 162 | 162 | 189 |
| It starts again | 162 | 263 | 224 |
| A machine is paused | 162 | 191 | 155 |
| It resumes | 162 | 158 | 160 |
| A machine restarts with empty disks. Its 75,000 replicas are back after 33 s | 138 | 188 | 131 |
| A machine is drained, which takes 61 s | 138 | 113 | 116 |
| A machine loses 5% of the packets that it sends | 138 | 182 | 188 |
| A machine's disk does only 100 operations a second | 138 | 107 | 106 |
| A machine is cut off from the other zones' nodes, but not from gateways | 138 | 165 | 109 |

The slowest push to those repositories took 515 ms with the lost packets, 195 with the slow disk, and 775 with the cut. The slowest in the calm took 760.

Under this load the bare round trip was 7.7 ms, so five of them, a synced write and the computing make **39 ms**. Between idle machines the limit is 8.8, as above.

| | Calm, 22 s | A zone is cut off, 10 s | It returns | A zone is killed | It starts again |
|---|---|---|---|---|---|
| **Whole push** | **46; 124** | **52; 275** | **68; 1,479** | **59; 957** | **63; 2,006** |
| Over the limit of 8.8; of 39, at the median | 5.3; 1.2 | 5.9; 1.3 | 7.7; 1.7 | 6.7; 1.5 | 7.2; 1.6 |
| In the generator | 0.4; 7 | 0.4; 7 | 0.5; 9 | 0.4; 4 | 0.4; 5 |
| GET in transit | 8.0; 35 | 8.0; 36 | 12; 122 | 8.9; 39 | 9.5; 38 |
| Advertisement | 12; 39 | 13; 104 | 17; 381 | 16; 175 | 16; 193 |
| POST in transit | 8.0; 32 | 8.0; 32 | 12; 67 | 9.0; 29 | 9.5; 32 |
| Finding a node silent, electing and resolving: their mean in the slowest 1% | 4 | 75 | 4 | 29 | 0 |
| Commit | 16; 45 | 19; 135 | 22; 1,069 | 22; 764 | 23; 1,677 |
| The longest step of most of the slowest 1% | In transit, 48% | Commit, 57% | Commit, 86% | Commit, 65% | Commit, 100% |
| Pushes over 400 ms; those to the busiest repository | | | 3,256; 1,796 | 2,230; 1,717 | 1,415; 1,367 |

The nodes' machines were 37% busy, 24% of it in the kernel, and waited for a disk for 1.1%. The gateways' were 60% busy. Half of the generators had made their repositories after 100 s, 90% after 174 and the last after 179.
Half of the emptied machine's nodes had nothing left to copy after 21 s, 90% after 27 and the last after 33.

### What stands in the way

- **The busiest repository's commits take one to two seconds, for five seconds after a zone's return, kill or restart.** Failover is not the cause, and no throttle was logged. Its members' machines were 75 to 97% busy then, and each process had two threads.
  After the restart its first member was the busiest. We guessed that coordination went back to that node while it was cold. That was wrong: see below.
- **A return's catching up takes every zone's processors at once.** The machines went from 41% busy to 70% for two seconds, in all three zones. Of the other repositories' slow pushes, three quarters came in that first second.
  Fifteen nodes share four processors here, and each gives way only to its own pushes, so a machine for each node would suffer less.
- The busiest repository's generator fell behind at the start of one run of three, and recovered by itself after 25 s.
- Nodes still call each other slow 70 to 110 times a second.

## The busiest repository

The question is what its commits wait for after a zone's fault. Its answers stop altogether for a second at a time, which is more like a timer than like load.
On one machine, with a core for each node and round trips of 7 ms, a kill and a restart cost it 170 ms. So the cause needs the fleet's machines, and six of them with the same load on each should do.

Ninety nodes ran on six machines of four processors, with 150,000 repositories at 400 pushes a second, and one more of 30,000 references at 330. A throw-away build logged each of that repository's messages and tasks, and its nodes' threads' time on and off a processor.
The stall came at the first try, and was no timer.

| Its coordinator, in one second | Processor time, ms | Its threads waited for a processor, ms | A run's wait in the node, at p90 | Entries committed |
|---|---|---|---|---|
| Calm | 540 | 870 | 4 ms | 130 |
| The cut has healed | 465 | 2,240 | 638 ms | 3 |
| The killed zone has started | 360 | 2,130 | 603 ms | 11 |

**The node is starved by its 14 neighbours.** It needs over half a processor, and the kernel gives it a fifteenth of the machine as soon as all of them have work. They all have, for about a second and a half, when their partners return:
a surviving machine then did 1.2 processor seconds more, of which listing groups was 0.45. Within one process pushes come first, but no process can put another's first.

Two things then make it worse, and neither is the cause. Ballots that are 100 ms old are sent again with their packs, which doubled the messages. The excuse for a backlog did not hold them back, since it goes by a majority, and the stale replica has none.
And each task that loses its processor is taken for one that blocks.

So the cure is to [do less at a return, and to begin slowly](catching-up-gently.md). These are single runs, with the median and the 97th percentile of that repository's pushes in the worst second, in ms. Calm was 45 and 100.

| | `2d568ce2` | `e7c5f416` | With a cheaper listing, and [holdings by recent changes](who-compares.md), which did not land |
|---|---|---|---|
| The cut heals | 1,352 and 1,876; 1,064 and 1,466 | 46 and 109 | |
| The killed zone starts | 1,102 and 1,439 | 924 and 1,263 | 289 and 499; 574 and 837 |

What is left at a start is mostly handshakes. Here half of the nodes are voters on rights, and each voter that starts asks the others, which made 230 calls on one surviving machine. A large fleet has no more voters, and made 27 to 54 such calls.

**Two faults in a row can fail its pushes.** In the second run, the returning replica's host stole half of its machine. It had 6,600 pushes to replay at about 1.5 ms each, and had not caught up when another zone was killed 16 s later.
Pushes then waited for it for 16 s, and 5,504 failed. None was lost. On the sound machines of the other runs it took 7 or 8 s. A copy of the packs would be quicker than a replay there, and was not tried.

The generator of that repository needs eight processors. With four it fell behind at once, and then ran out of memory as it checked its history.

## The release

The question is whether the cheaper return holds at full size. `20242534` ran on a fleet of the same shape, and [the manual](../docs/fleet.md) has its figures.

| p99 over calm, all repositories | `c384f7fb` | `20242534` |
|---|---|---|
| A zone is cut off | 2.2 | 1.8 |
| It returns | 12 | 1.6 |
| A zone is killed | 7.7 | 3.6 |
| It starts again | 16 | 1.4 |

These were other hosts, and the calm was 178 where it had been 125, so the ratios flatter the later build by up to 1.4. The start had not been cured on six machines, where the voters' calls are concentrated.

- **The kill is now the worst.** Without the busiest repository it is 1.4 times calm. That repository then has two replicas, so every push needs both, and it stays slower for as long as the zone is away.
- **The drain began by mistake at the first second,** as its machine had no record of the load's start. So five faults fell within it, and the run's calm is from its end.
  Its first 25 s were at 2.3 times calm on repositories that it did not touch. The zone's run began as slowly, with no fault, so we cannot say how much of that is the drain's.
- **The first of the zone's two runs lost its first generator,** whose host stole half of it from the second of the cut. We do not know why those came together. The other generators saw 459 and 572 in the cut and the kill, which is worse than in the second run.

## After the work on recovery

The question is whether a zone's death, two zone faults 16 s apart, an emptied machine and a drain now stay within their targets at full size, with the busiest repository in the load.
One machine cannot say: a zone's fault there is a fault of the only processors, and a refill has three nodes' groups where a fleet has a few dozen on each node.
The fleet has the same shape as the last, so that the figures can be compared. It runs 0.8.0 first and is then upgraded, so that both builds meet the same hosts.

**The answer is no.** Next to no push fails now, but every row misses its target for the p99, and no run shows a gain in it over 0.8.0.

1,080 nodes ran on 72 machines of four processors, with 16 gateways and 14 or 15 generators. The busiest repository's generator had a machine of eight. Each first fault came 35 s or more into the load.
The later build was `5a647937`. These are single runs. The hosts stole a tenth of the nodes' processors, and over 60% on the worst machines. The network was tunnels in user space. The checker found no broken promise.
Half of the generators had made their repositories after 114 s, 90% after 162 and the last after 192. The upgrade was a full stop, and the fleet was healthy and finalized within 70 s.

**The limit.** The bare round trip under load was 5.8 ms, so five of them, a synced write and the computing make about 30 ms.

| A zone is killed, starts 20 s later, and another is killed 16 s after that | Calm | Killed, 10 s | It starts, 10 s | The second is killed | It starts |
|---|---|---|---|---|---|
| **Whole push,** median and p99 in ms | **44; 258** | **67; 1,442** | **76; 2,279** | **50; 1,242** | **60; 2,492** |
| Over the limit of 30 | 1.5; 9 | 2.2; 48 | 2.5; 76 | 1.7; 41 | 2.0; 83 |
| GET in transit | 6.4; 38 | 7.2; 52 | 7.6; 68 | | |
| Advertisement | 11; 118 | 16; 590 | 18; 863 | | |
| POST in transit | 6.4; 36 | 7.0; 46 | 7.6; 62 | | |
| Finding a node silent, electing and resolving: their mean in the slowest 1% | 22 | 104 | 246 | | |
| Commit | 16; 116 | 27; 762 | 31; 1,356 | | |
| The longest step of most of the slowest 1% | Advertisement, 51% | Commit, 60% | Commit, 62% | | |
| p99 without the busiest repository | 203 | 1,456 | 1,777 | 1,280 | 2,063 |
| Nodes' machines: busy; of which kernel; stolen; waiting for a disk, in % | 39; 24; 14; 2.5 | 30; 19; 12; 1.6 | 59; 33; 12; 2.4 | 31; 19; 8; 1.5 | 59; 33; 10; 2.6 |
| Failed pushes | 0 | 0 | 0 | 0 | 0 |
| The same with a cut in place of the first kill | 67; 362 | 81; 1,442 | 71; 755 | 77; 1,242 | 107; 2,672 |
| Failed pushes | 0 | 0 | 0 | 0 | **1,** told `busy` |
| 0.8.0, with the kill | 37; 171 | 51; 2,063 | 73; the timeout | 58; 748 | 96; 4,351 |

The row of machines includes those of the dead zone. 0.8.0's first kill and start say little of the product: the host of the busiest repository's generator stole up to two thirds of it, and it dropped 8,493 pushes unsent.
Twelve pushes that it did send failed. That machine was not used again. Its second kill is the one clean comparison, and there **0.8.0 was the quicker,** with 4.4 times its calm against 4.8.

| p99, ms | Calm: its repositories; the others | During the fault | 0.8.0, during the fault |
|---|---|---|---|
| A machine restarts empty, 30 s | 175; 220 | 523; 416 | 794; 299 |
| A machine that holds the busiest repository is drained, 64 s | 274; 199 | 1,924; 255 | |
| The same without that repository. 0.8.0's machine did not hold it | 188; 199 | 341; 255 | 238; 299 |

No push failed in these, and 0.8.0's run has no usable calm, as the same generator collapsed. The emptied machine was 85% busy for about 30 s in both builds.
The drain had moved 658 of 683 groups after 65 s, and 0.8.0's had moved 550 of 681 after 70.

### Why the last were last, and what stands in the way

- **With a zone down, the p99 is that of the slowest machines.** Every push then needs both survivors, and each of the 48 machines is on the way of 4% of the pushes. So one bad machine sets the p99.
  One machine was twice as busy as most for the same share of pushes, in both builds. Its repositories had a median of 650 ms and a p99 of 3,165 while a zone was down. Another lost 63% of its processors to its host, and its repositories had 412 and 2,542.
  Leaving out the eight worst machines' repositories still gave 763 and 492 in the two runs, and 260 for 0.8.0. So slow machines explain half of the tail, and **the rest is not explained.** It may hide a cost of this work that the hosts' noise keeps us from seeing.
- **Failover is a twentieth of the slowest pushes' wait** after a kill. They wait for commits and advertisements, as long as the zone is away.
- **A zone's start doubles the machines' work** for several seconds, as 360 processes start, connect and catch up on machines that 15 share. This work changed none of that.
- **The busiest repository's replicas use half a processor each, and a third of that can be maintenance.** In the two profiles that we read, writing the reachability index took 20 and 27%.
  A node here has no way to take a processor from its 14 neighbours, so that repository stalls for a second or two when its machine has other work, as in the drain.
- Nodes still called each other slow 90 to 190 times a second.

The next measurement should choose its machines by their speed under load, and alternate the builds on them. Only then can it tell a gain of less than a factor of two.
The faults that this work removed need a node with little to spare, which these machines had not: they were 40% busy. [One machine](cost-of-the-work-on-recovery.md) shows them.
