# Where a push waits, and what limits a saturated node

Stands: the log syncs on a thread, into zeros that were written ahead. io_uring is gone.
At 2,000 pushes a second the median fell from 6.9 to 4.2 ms. The p99 fell from 16 to between 10.1 and 12.6, and misses its 10. **Saturated throughput did not change.**

Unless a section says otherwise, three nodes and two gateways had 16 cores and one virtual disk, with ext4 and no journal. The load had 16 more cores.

## The limit when saturated

The cores are full. These are single runs of `c4598b86`, of 5 s each.

| | Pushes/s | Servers idle | Generator idle |
|---|---|---|---|
| As the row is, first on a new machine | 9,195 | 5% | 76% |
| Three times the clients | 10,128 | 4% | 73% |
| Even traffic | 11,465 | 3% | 75% |
| The data in memory | 11,536 | 5% | 76% |

The row has a second limit close by, by calculation. The busiest repository gets 11% of the pushes, from at most 64 writers. Its p99 of over half a second is probably the wait for one of those.

| Of all the servers' time, with overlaps | |
|---|---|
| Checking packs, of which inflating is 9 and SHA-1 about 5 | 21%, and 3% for staged ones |
| Gateways' requests | 15% |
| The kernel, of which sending is 6.5 | 15% |
| The protocol's events | 11% |
| The store's writes; Pebble | 7%; 1.7% |
| Allocating; collecting | 5.6%; 2% |
| The loop | 3.3% |

No function outside inflating, hashing and copying has over 2.3%, and no lock shows. Half as many pushes again would need a third of all this to go.
Allocating nothing would save under a tenth, so the aim of 150 allocations was given up. Nothing was built for this row.

One cluster was also switched between settings each second, five times each. As built it took 10,423 pushes/s; with syncs on a thread 10,159; with the log's tasks first 10,261;
with at most four or three runners 10,796 and 10,661; and with messages held for 6 ms 11,007. The last would slow the failure detector, and all may be noise.

## One push at 2,000 a second

[A patch](experiments/log-waits/switches.patch) on `4155b567` notes the time of each step. Cells are µs, for the pushes around the median, from the gateway's submission to its result.
The first two columns are from a noisy host, and the last two include other changes to the gateways and the loop.

| Step | io_uring | io_uring, zeros | Thread | **Thread, zeros** |
|---|---|---|---|---|
| Four hops | 1,930 | 1,590 | 840 | 820 |
| Four hand-offs between tasks | 970 | 730 | 290 | 290 |
| Two checks in turn | 240 | 240 | 220 | 220 |
| The log | 4,150 | 2,550 | 1,460 | 730 |
| All of these | 7,300 | 5,120 | 2,810 | 2,070 |
| The whole push, with its advertisement | 11,200 | 8,080 | 4,600 | 3,800 |

Running the two checks side by side would save 0.1 ms, so it was not built.

## Zeros

[The experiment](experiments/log-waits/main.go) gives each of three logs 1,500 records of 10 KB a second. It is one run.

| Way | A record's median wait, µs | p99 |
|---|---|---|
| At the file's end | 1,084 | 7,265 |
| The same, with two or four syncs at once | 1,062; 1,160 | 7,858; 9,998 |
| Into `fallocate`d space | 821 | 6,931 |
| **Into zeros** | 509 | 5,185 |
| The same, with two or four syncs at once | 516; 556 | 5,269; 4,924 |
| Direct, into zeros | 488 | 4,598 |

The wrong guess was that syncs should overlap. Zeros had been [turned down](log.md) twice, as they write each byte twice. Now they stop when flights average over 64 KB, so a saturated node writes few.
The format is unchanged. An earlier build takes zeros at the log's end for a torn write.

## A thread in place of io_uring

With zeros, the disk took 0.3 ms and the node still counted 1.2 ms for a sync. So one cluster was switched between the two ways, with the same order of tasks.
The host stole up to three cores in some seconds. The log's step took 2,630 µs by io_uring and 1,090 on a thread.
The seconds' medians were 7.2, 30.7, 8.2, 8.9, 6.9 and 6.8 ms, against 5.6, 28.3, 13.3, 5.4, 5.1 and 5.3.
**The cause was not proved.** A ring adds three wake-ups and a turn in the loop's queue to each sync, and the next sync waits for those too.

A thread was dear because Go's monitor polls after it takes a processor back. `loop.BlockingCall` gives the processor up first.
These clusters ran side by side on three cores of a busy machine. Cells are the nodes' ms and context switches for a push with its reads.

| Pushes a second | io_uring | An ordinary call | **BlockingCall** |
|---|---|---|---|
| 14 | 6.6; 98 | 7.4; 113 | 7.2; 107 |
| 14 | 6.0; 92 | 6.2; 108 | 5.9; 97 |
| 100 | 4.0; 54 | 4.1; 55 | 3.8; 53 |
| 100, on a nearly full disk | 4.1; 57 | 4.4; 68 | 5.5; 57 |

So a sparse node pays between nothing and a tenth more. A run at 150 a second met a full disk, and says nothing.

The poller used to keep its processor while it slept. With two processors and one busy goroutine, a commit's p99 was then 21 and 23 ms.
It now gives the processor up during a sync, and that p99 is 2.9 and 2.5 ms.

## Together, with all else in `4155b567`

| Two alternated runs of 5 s | `c4598b86` | Now |
|---|---|---|
| p50 at 2,000 a second, ms | 6.7; 7.0 | 4.1; 4.3 |
| p99 | 15.7; 15.9 | 10.1; 12.6 |
| Nodes' ms for a push there | 2.1; 2.1 | 2.5; 2.6 |
| Gateways' ms | 1.6; 1.6 | 2.2; 2.2 |
| Saturated pushes a second | 12,572; 12,790 | 12,779; 12,548 |

The rise in processor time was not traced. Gateways have no log, so [eager runners](eager-runners.md) and smaller batches are the likely cause.
In a traced run of a minute the p99 was 14.5 ms. In one run of `failover` the slowest push took 23 ms at a pause, and 29 at a kill.

## What did not work

The patch has these too. One cluster was switched each second, eight times for each.

| | p50, ms | p99 |
|---|---|---|
| As built | 3.8 | 14.5 |
| Without zeros | 4.6 | 14.8 |
| Messages and writes before other tasks | 3.8 | 19.4 |
| A new runner skips Go's pause before it is stolen, for one more core | 3.8 | 12.4 |
| Both | 3.8 | 15.3 |
| Both, and a runner for each three tasks in the queue | 3.9 | 14.0 |
| Both, and the poller keeps its processor | 3.8 | 15.6 |
| The second, and all of a push's steps first | 3.9 | 16.7 |

On the noisy host, runners that spin for 0.2 or 0.5 ms shortened the hops by up to a third, and the log's wait took the gain back. Starting runners with no wait gave 8.8 ms against 8.1.
No collector gave 13.7. One more run without zeros lost a fifth of its processors to the host, and gave 24.

## Cold repositories

Nothing was changed. On 1,500 aged repositories with nearly even traffic and budgets of 128 and 256 MB, a load took 0.10 and 0.15 ms of a busy machine's processors, which is about one check.
That was 7 and 6% of the nodes' time with their maintenance, and a fifth of their tasks'. Pebble's first seek was under half of it, the row a quarter, and the recent objects a fifth.
The database was in the page cache, so a load from a cold disk was not timed.

## Lines

Zeros added about 100 lines of product code. The thread added about 95, and deleted about 215.
