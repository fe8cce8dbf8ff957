# A node that returns compares what is recent, and begins slowly

This decision stands. It follows [who-compares.md](who-compares.md).

## The problem

On [1,080 nodes](where-the-time-goes.md), a zone's return took the machines of all three zones from 41% busy to 70%, and three quarters of the slow pushes came in its first second.

The trials here have the same shape. Forty-five nodes hold 5,000 replicas each, and the 15 of a zone share one core, which is 40% busy. They take 250 pushes and 1,250 reads a second (Zipf 0.8).
One zone is cut off for 20 s. Its return filled all three cores for three seconds. A profile of those showed:

| Work | A surviving zone | The zone that returns |
|---|---|---|
| Listing groups for comparisons | 13% | 23% |
| Listing them for rule 20's holdings | 7% | 22% |
| The collector | 22% | Next to none |
| Running pushes, live or missed | 3% | 18% |

Withdrawals, hand-backs and the gateways' routing did not show. The zone had missed pushes to about 3,700 replicas of 75,000, but every group had one, so all were listed on both sides.

**Wrong guess:** that the holdings were the survivors' withdrawals. They were new declarations. A node's links come back one by one over a second, so it declared the late ones absent,
and the early ones listed every group to catch up with a node that was behind them.

## The options

| Option | Verdict |
|---|---|
| Pace the listings | Not built. They need not exist |
| A tree of digests for each group | Not built. It needs memory in the store, and a round trip for each level |
| **Name the recent changes, and let the digests show that those are all** | Chosen. The replica has them in memory, and a digest is a sum. Whatever it leaves out costs only the old listing |
| **A node that had lost all its peers waits for the rest, as after a start** | Chosen. It is the rule that a start already had |
| **Repairs begin at their least rate, which rises while work waits for it** | Chosen. A node that has been away has seen no push, so it took the whole machine to be spare |

## What each gains

One cluster was cut eight times, with the changes switched in between. Its cores had nothing else to do, on a busy machine. The calm p99 was 10 ms, and no push failed.

| Changes | p99 of 10 s, ms | Slowest | Half seconds with a survivor's core 95% busy | With the returning zone's |
|---|---|---|---|---|
| None, twice | 474; 561 | 1,415; 1,366 | 5; 5 | 7; 4 |
| Only the wait before declaring | 112 | 527 | 1 | 2 |
| Only recent changes | 20 | 36 | 0 | 4 |
| Only the slow start | 455 | 881 | 3 | 6 |
| The first two | 18 | 60 | 0 | 3 |
| All three, twice | 14; 13 | 47; 32 | 0; 0 | 0; 0 |

The slow start gains next to nothing by itself, as the listings were not paced. Added to the others it keeps the returning machine under 85% busy. With all three, nothing was left to repair after 6 s.
On six real machines they took the busiest repository's median in the worst second from over 1,000 ms to 46.

**What they cost.** A node that was cut off declares a member that is really dead up to 250 ms later for each of its peers. If it crashes within that time, it waits for that member.
The rate at first rose evenly, and the row `return` on four cores then took 9.7 s, which is just what that rise allows. It now doubles after four seconds, and two runs took 9.0 and 7.3 s, against 7.3 before all this.
On a quiet machine the row took 2.8 to 4.5 s before. The runs of the new build there were cut off by too short a limit.

## A zone's restart is not cured

A node that restarts asks both of its peers for their holdings, and each of the three lists every group. Here the zone is killed for 13 s, and starts again on two cores.

- **Listing without decoding rows** is in the product. On 1,500 rows in memory it took 0.79, 0.53 and 0.82 µs a row against 1.60, 1.00 and 1.11, alternated, and allocates 185 bytes against 995. All the runs below have it.
- **[Holdings by recent changes](experiments/holdings-by-recent-changes.patch)** is not. Its generated code is left out of the patch.

| | p99 of 10 s, ms: two runs beside other work; two without | The restarted nodes' processor seconds |
|---|---|---|
| Without the patch | 1,230, 877; 566, 835 | 11.0, 11.4; 11.2, 11.8 |
| With it | 860, 198; 940, 388 | 10.6, 10.4; 12.6, 11.7 |

The survivors' cores were full for a second and a half either way. That is no clear gain for a change to rule 20, and one of its three mutants, which counts an unexplained group as answered, outlived the scenarios and twelve minutes of seeds.
On the real machines, listings were 40% of a survivor's extra time and handshakes 25%. About half of those handshakes are for streams, such as each node's first comparison of clocks, which could wait.
What else fills that time was not profiled. The next thing to try is to spread a zone's questions over a few seconds, in groups whose other members are all up.

## The scripts

Five scripts lay out a small fleet in network namespaces. These are all their runs on `3d7a75e3`. Only the first run of each had its cores nearly to itself, and that of the zone's return did not.

| Fault | Passed; failed; not calm beforehand | The p99, ms |
|---|---|---|
| A machine is cut off from the other nodes | 4; 0; 0 | 20, 10, 56, 19. The slowest push took 101 |
| Slow marks pile up | 2; 0; 0 | |
| A machine loses 5% of its packets | 3; 0; 2 | 35, 39, 35. The slowest push took 87 |
| A zone of 30 nodes returns | 2; 2; 0 | 198, 45, the timeout, 50 |
| One node of three restarts empty | 1; 3; 0 | 63, 145, 1,742, 303, where the limit is mostly 100. A build just before had 86 |

In the return that reached the timeout, 466 pushes were told `busy`. Its cores had a fifth of their usual capacity, and the nodes got less processor time during the return than in the calm.
So other work probably starved them, but no profile shows it. An earlier build's lossy machine had a p99 of 404 ms in one run of two, in two bursts 15 and 30 s into the loss. Their cause was not found.
