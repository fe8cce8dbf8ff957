# The peak on one machine

The changes stand. The waits at 2,000 pushes a second about meet their target. **The peak of 5,000 is still missed.**

## The result

These are three alternated runs of `c4598b86` and `87ab0c56`, on 16 quiet cores with one generator on 16 more. Each cluster took the three rates in turn, for 4 s each, with five reads for a push.
The newer commit also has a new gate and changes to the nodes, so the gain is not this page's alone. Reading the counters disturbed the first and the last second of each run.

| | `c4598b86` | Now |
|---|---|---|
| Median at 2,000 a second, ms | 10.6, 7.3, 8.1 | 3.6, 4.0, 3.8 |
| p99 | 27.5, 15.7, 18.1 | 10.9, 9.8, 9.4 |
| Processor ms for a push | 4.7, 3.8, 4.0 | 4.9, 5.0, 4.9 |
| p99 at 4,000, or the commands that failed | 3,250 failed; 58; 4,312 failed | 47; 3,178 failed; 34 |
| Served of 5,000 | 3,724, 4,165, 3,999 | 3,870, 4,363, 4,215 |

## Where the time goes

No thread or lock is the limit: a closed loop uses 14.5 of the 16 cores, and the generator is three fifths idle. Sockets are a quarter of a gateway, and no other function reaches 3%.
On these machines a read beyond a few megabytes takes 160 to 190 ns, and a line that another core has written 200. A gateway's user time for a push is about 650 µs on three cores,
1,000 on sixteen, and up to 1,440 while it refuses. So the capacity of 5,100 to 5,400 leaves nothing for a collection or a stolen moment, and a cluster that has begun to refuse stays below 4,400.

## The changes

| Change | Lines added; deleted | Evidence |
|---|---|---|
| A process is eager until it nears all of its processors, and not half | 11; 6 | Five processes get seven each, so [eagerness](eager-runners.md) had ended at 1.5 cores. Forced on, it took the median and p99 from 7.4 and 18.1 ms to 5.0 and 10.6, for 28% more processor time. One run each |
| The table of descriptors is enlarged at the start | 17; 0 | Each doubling held the caller for 29 to 36 ms, in the gateway and in the generator |
| [A read passes an entry in flight](reads-pass-an-entry.md) | 286; 58 | With the next row, a closed loop served 5,074 and 5,409 against 5,011 |
| Equal small fetches of one state get one pack | 139; 4 | By the count of messages, about three fetches in ten. We had guessed half. Nodes' time for fetches hardly fell, probably as large packs are most of it |
| A request, and not a connection, has a task and a buffer | 206; 52 | Idle connections have no stacks to scan. Four pairs of runs on a busy machine showed no gain in processor time |
| Small repositories get a tenth of the cache of references | 63; 9 | Among 1,092 nodes, collecting took a fifth of a gateway. Not timed alone |
| A large, busy heap gets ten seconds of garbage, and not two | 2; 2 | The nodes collected 3 times in a run at 5,000, against 6 or 7 |
| An SSH login's packets are acknowledged at once | 44; 1 | See below |

At 14 pushes a second, as in a fleet, the servers took 14.8 ms for a push against 17.0, in one run each on a busy machine.

The first version of tasks for requests took a coroutine when a request was queued, and kept 256. Under a crowd it made and ended coroutines all the time. A task now takes one as it starts.

## Real Git, with a new connection for each command

OpenSSH logs in with Nagle's algorithm on, and twice sends two packets in a row. `strace` showed 35 and 40 ms of waiting for Linux's delayed acknowledgement.
Cells are the medians of 21 commands in ms, in two alternated runs over loopback on a busy machine.

| Over SSH | Before | After |
|---|---|---|
| Push | 114, 75 | 29, 31 |
| Fetch | 85, 110 | 31, 33 |
| `ls-remote` | 103, 67 | 21, 24 |

Over HTTPS a command takes 40 to 77 ms. Of a listing's 56 ms, 53 were the client's own processor time.

## What did not pay

Each row is one run of a build with the second to fourth changes. The same build failed at 5,000 in both of its plain runs, so the two rows that served it may be luck.

| | p50; p99 at 2,000 | At 5,000 | Closed loop; ms for a push |
|---|---|---|---|
| Plain, twice | 11.9; 31.3, and 7.4; 18.1 | 3,336 and 3,765 | 5,074; 2.88, and 5,409; 2.68 |
| Each process on three or four cores | 5.4; 14.1 | 3,231 | 4,632; 2.46 |
| `GOMAXPROCS=4` | 9.9; 28.9 | 3,717 | 5,181; 2.67 |
| The heap's pages touched at the start | 6.8; 15.1 | All, p99 117 | 5,222; 2.77 |
| Linux's own time slices | 6.9; 17.4 | All, p99 54 | 5,340; 2.75 |
| Always eager | 5.0; 10.6 | 4,001 | 5,177; 2.80 |

## What was not built

- **Capabilities without a quorum read.** By calculation the lease spares 85% of them at the peak, but few in a fleet. The rest would still cost [a wrong answer](lean-requests.md).
- **One round that confirms many repositories.** A gateway sends only four or five batches for a push, and the reads of changes would need a second round trip.
- **Messages read in place.** Decoding, apart from copying packs, is about 2% of a gateway.
- **Closing a gateway's idle connections to nodes.** A node without a connection counts as down, so that needs a third state. And at 25,000 pushes a second, each of 50 gateways would use each of 10,000 nodes every few seconds. Handshakes were bounded already.

## Against 29f95cc

Three alternate runs of 6 s, by `scripts/targets` and one generator. The host was noisy, and mostly during the old build's runs, so the last four rows prove no gain.

| | `29f95cc` | `e55a0337` |
|---|---|---|
| p50 at 2,000 a second, ms | 1,531; 8.9; 9.4 | 4.4; 3.6; 5.2 |
| p99 | The timeout; 19; 20 | 15; 12; 19 |
| Processor ms a push | 6.8; 3.3; 3.5 | 5.0; 4.9; 4.9 |
| Stolen in those runs | 57%; 0.1%; 0.5% | 5%; 0.3%; 10% |
| Saturated pushes a second | 1,856; 8,950; 7,365 | 11,114; 11,729; 9,062 |
| Processor ms for each | 2.6; 1.5; 1.6 | 1.3; 1.2; 1.4 |
| Served of 5,000 | 2,047; 2,948; 1,423 | 4,155; 4,169; 3,861 |
| Stolen in those runs | 52%; 25%; 43% | 0.6%; 0.2%; 13% |

One run each of `566b38e2` kept the older targets. The p99 was 0.99 times calm beside a stalled disk, and 0.95 beside a slow node. A returning node was current in 2.7 s, at 1.05 times calm.
A push took 3.16 round trips, and the first after a restart 1.35 times the second. 700 bots made 38 commits a second, and an engineer's p99 beside them was 43 ms.
