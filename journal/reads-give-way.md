# Reads give way to pushes, and tenants share first

## The problems

Beside one repository's CI at 600 jobs a second, the p99 of all other pushes was 7 to 9 times calm ([benchmarks-of-sharing.md](benchmarks-of-sharing.md)).
A pack of up to 6,000 objects was short work: made again for each asker, two at a time on every processor, with the loop's runners behind them in Go's queue.
And a tenant that spread 150 blames over 150 forks got 150 shares, so a neighbour's commit took 24 times as long.

## What was changed

| Change | Why | What it gained by itself |
|---|---|---|
| The loop's queue and the jobs have tenants above repositories, with one rule at both levels | Forks multiplied a share | A neighbour's commit took 12 ms beside 150 forks and 14 beside one, in one run on a busy machine |
| A tenant's jobs leave a fifth of the memory | Each fork started a job, and a paused job keeps its reservation. So the neighbour was first in line and still could not start | Found by reading, and shown by a test |
| `loop.Compute` has three quarters of the processors for all, in the same order | Each repository had two turns for every processor | Not measured apart |
| A pack of over 128 objects is a job, and equal rounds ask a node once | See above | Not measured apart. A prototype of the first half took the p99 from 95 ms to 8 |
| The kinds of packed objects are cached | Reading indexes was 36% of the nodes' time under CI. A sparse checkout looked up each file seven times | With the pool, the nodes' time for a candidate fell by three tenths. `View.Fetch` fell from 4.2 to 1.6 s in 10 s. Both are of the cache's first form, below |
| [The pool of checkouts](pool-of-checkouts.md) | | See there |
| Sparse checkouts of different commits share the pack of an unchanged folder | Their requests differed only in a shallow commit that changed nothing | By calculation, a quarter of the bytes from nodes to gateways |
| Requests start on 30% of the cores, and get more while they wait | The limit falls only after pushes have waited, and a burst of a hundred jobs is over in 100 ms | p99 from 28.9 to 22.1 ms, and the median CI job from 23 to 13 ms, as a fixed cap |
| A gateway's receiving of packs and sending of archives are transfers, and yield | Receiving costs more than sending, and had no bound | Not measured apart |
| A pooled pack is kept for 2 s, and other scratch files are written back in steps | Kept for five minutes, CI's packs were 300 MB a second that the kernel would write ahead of the log | By calculation. Our runs were shorter than the kernel's 30 s |

## The result

This is `REPOS=2000 DURATION=7 REST=1 scripts/targets BINARY beside-ci` on a quiet 32-core machine, of which the host stole at most 1.3%. `168a853f` has all of the above, and a new gate too.

| Build | Calm p99, ms | Beside 600 jobs a second | Times calm | Jobs served a second; their median and p99, ms |
|---|---|---|---|---|
| `6adb15dc`, one run | 17.7 | 85.4 | 4.8 | 535, and 32 failed; 54 and 5,309 |
| `168a853f`, two runs | 8.9, 8.8 | 16.7, 16.2 | 1.9, 1.8 | 600; 16 and 141 at worst |
| The same with `KILL=1`, one run | 8.1 | 20.2 | 2.5 | 600; 15 and 126 |

No push failed. The final build was not run at 1,500 jobs a second. The racing bots' larger fetches are now jobs, and `monorepo` still landed 34 commits a second for 15 s, with the engineers' p99 at 31 ms.

## The runs that chose the design

These had 16 of a machine's 32 virtual processors for the servers, 1,000 pushes a second with their reads, and `bench ci`. Each lasted 4 or 5 s, and all had the first six changes.
**The host stole up to 36% of the processors in most of the 42 runs, which alone took the calm p99 to between 16 and 46 ms.** The table has the runs in which it stole at most 6%, or the generator was under 1.3 ms late. So most cells are one run.

| CI jobs a second | Variant | Push p50, ms | p99 | Median job |
|---|---|---|---|---|
| 0 | | 3.0, 3.0, 3.5 | 7.2, 7.9, 8.6 | |
| 600 | No cap | 5.6 | 28.9 | 23 |
| | Jobs capped at 30% | 4.7, 4.9 | 21.9, 22.1 | 13, 17 |
| | And one sender at a time on each gateway | 4.6 | 24.1 | 15 |
| | And long kernel slices for jobs | 5.5 | 25.9 | 14 |
| | The cap, one sender, and the gateways' spool in memory | 6.0 | 26.4 | 15 |
| 1,500 | The cap and one sender. 1,386 jobs a second were served | 13 | 50.9 | 24 |

At 1,500 on the robbed host, pushes timed out unless the gateways' sending was bounded. Slots and a tighter `jobs.Transfers` both prevented that.

## What lost

- **Slots for sending**, which a goroutine holds over each write, gained nothing at 600. They also need to know when a write waits, which SSH and HTTP/2 do not say. The code is in [experiments/slots-for-sending.patch](experiments/slots-for-sending.patch), with the other switches.
- **Long kernel slices for jobs' threads** were meant to let the loop's threads preempt them. They gained nothing, and neither did a spool in memory.
- **A fixed cap** would leave two thirds of a large node idle for good, since pushes always arrive. So the window opens under a steady load.
- **Caching where an id is in a pack** was our first cure for the lookups. Three tests of damage failed, as a wrong index was no longer read. The cache now answers only what kind an object is, and contents are always found through the index.

## What is still in the way

With the cap, the gateways' own records showed the p99 of an advertisement at 7.4 ms against 1.5 calm, and of a commit at 15.6 against 5.2. The log's sync went from under 2 ms to under 4.
About 1% of goroutines waited over 1 ms to run, against 0.2%. Capping only the nodes lowered that on the gateways too, so the processes meet in the kernel's queues.
We have no trace of a quiet run. These are untested guesses:

- While the queue has tasks, a message may wait 1.5 ms for a batch, and a push passes a dozen. A burst of CI's short work could so cost it 10 ms. Messages might go first unless the queue has stood for long.
- The loop stops being eager once under 30% of the time is idle, also when it is our own jobs that use it.
- Each process collects garbage every two or three seconds under CI, on all of its idle processors.

## What it cost the racing bots

`monorepo` [landed 9% fewer commits](sharing-against-0.7.0.md#the-other-rows) than `6adb15dc`. With 30 bots on four cores, the gateways' logs showed one step that had grown: a fetch's median, from 1.8 to 3.5 ms.
A commit there has about eight objects, so a bot that is 16 commits behind is over the 128. The node then gives up, and the gateway opens a stream, waits for a job and spools the pack. All that time the bot holds the branch's turn.

A reader that has some of the history, and is not shallow, now gets a larger pack as short work. Clones and shallow checkouts keep the 128. These are alternated runs of 9 s with 700 bots, on a 32-core machine whose host stole much in the third.

| | Commits a second | The engineers' p99, ms | A fetch's median; mean, ms |
|---|---|---|---|
| `6adb15dc` | 35.0, 41.8, 37.6 | 47, 28, 39 | 9.4, 7.8, 7.3; 18 to 19 |
| `2d568ce2` | 35.2, 35.3, 26.1 | 31, 29, 41 | 7.0, 7.7, 6.7; 11 |
| With 2,048 objects for such a reader | 39.7, 40.8, 35.7 | 32, 34, 36 | 6.0, 6.1, 6.1; 18 to 19 |

The mean shows that the bots that are far behind do better as jobs, and they do not win anyway: a turn goes to one that came back within 250 ms. So the limit is 512, which also bounds what a push can wait behind.
That value was not timed with 700 bots. With 30, on a busy machine, it took a fetch's mean from 2.6 and 3.2 ms to 2.1 and 2.0.
