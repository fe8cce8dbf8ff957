# What a push waits for during a refill or a drain

**The problem.** A refill in batches is quick, but the p99 meanwhile was many times calm. A drain's had never been measured.

## Where it stood

`scripts/targets` has the rows `refill` and `drain` for this. These are three runs on a quiet 32-core machine, with three clusters side by side on one disk, and one core for each node.
The host stole 11% in the third. No push failed.

| Cluster | Took | p99 of the machine's repositories, ms | Of the others | Calm |
|---|---|---|---|---|
| One of six restarts empty, with 12,000 repositories, at 500 pushes/s | 7.5; 4.4; 5.5 s | 145; 47; 45 | 35; 30; 34 | 14; 8; 12 |
| The same is drained | 25; 25; 27 s | 209; 41; 44 | 224; 34; 34 | 16; 7; 11 |

The first run's worst seconds came in two clusters at once, so they may be the shared disk's.

## One processor sees its sockets every 10 ms

With one processor the loop sleeps in Go's poller, which Go consults only when no goroutine can run, or every 10 ms. So every message waited that long behind any background work,
and the first push after a change of configuration takes seven round trips. `runtime.Gosched` does not help, as the goroutine that yields can still run.
`loop.GiveWay` looks at the epoll set every 0.5 ms of long work, and wakes the runner through a deadline.

| `BenchmarkEchoBesideLongWork`: an echo beside four busy goroutines, with a gap of 0.25 ms | Time |
|---|---|
| Plain | 195 ms |
| `runtime.Gosched` | 11 ms |
| `loop.GiveWay` | 1.1 ms |

**Its gain in a cluster has not been shown.** The alternated runs on the quiet machine all ran out of time, and the runs below are too few and too noisy.
The collector and Pebble's compactions do not give way.

## Nodes that share their processors fill them

Three nodes with one thread each share two cores, hold 20,000 repositories in 2,048 groups, and one restarts empty. The load is two fifths of the capacity measured just before, and `nodes list` runs every 2 s.
Each row is one run, on cores that other work sometimes used.

| Build | Pushes/s | Full after | p99 meanwhile, ms | Calm |
|---|---|---|---|---|
| Without `GiveWay` | 303 | About 23 s | 1,625 | 11 |
| With it | 454 | About 29 s | 1,414 | 24 |
| With it, and no `nodes list` | 248 | 7 s | 50 | 20 |
| With it, in another run with a profile | 450 | 13 s | 384 | 33 |
| Moves begin at little over their least rate, and nobody compares with a disk that is being filled | 610; 606 | 33; 49 s | 288; 280 | 25; 69 |
| The same, with the usual pace capped at 1.5 times the least | 648 | 34 s | 483 | 132 |

No push failed during those refills. In the last run 1,552 did from 10 s after it had ended, when the whole machine was overloaded. In two earlier runs, with and without `GiveWay`, a fifth of the pushes did. The calm p99 was 56 and 172 ms then, probably because compilers were on the same cores.

The nodes use 1.6 to 1.9 of their two cores during the refill. The pace is 200 to the power of the spare part of the machine, so with a fifth spare it is still three times its floor.
And a coordinator sees only its own queue. Slower moves leave a p99 of 25 to 100 ms in most periods, apart from the first three seconds. Those have 430 to 580 ms: all 2,048 groups change at once, and each needs a claim.

The slower pace is not in the product ([the last row's patch](experiments/capped-moves.patch)). It meets neither target here, and it would slow every drain on a small machine.

## Tried, with no gain

A survivor's collection takes 0.6 to 0.9 processor seconds, and the worst seconds had assists of up to 480 ms. [Making collections rarer on few cores](experiments/rarer-collections.patch) left single seconds with a p99 of 260 to 410 ms, as before.
The refill's own garbage is about 55 MB on a survivor, so it is not what starts them.

## What to try next

- Have the planner begin a new disk's groups in waves, as it does a drain's. That would spread the first seconds' claims, and keep most pushes out of joint groups, where they take two rounds and ask three replicas.
- Share the moves evenly. The new disk's groups all go to the next member, which then coordinates two thirds of them and ends last.
- Gathering uses the same moves as a drain. Its one p99 of 1,008 ms has not been reproduced or explained.

## Waves lost, and the collector was the cause

These are single runs of the three nodes on two cores, at about 520 pushes a second, on cores that had nothing else to do.

| | Full after | p99 meanwhile, ms |
|---|---|---|
| All 2,048 groups at once, twice | 17; 16 s | 261; 366 |
| [In waves](experiments/refill-in-waves.patch) of 128 | 17 s | 408 |
| In waves of 32, twice. Another program shared the cores in the second | 31; 35 s | 232; 493 |
| All at once, with the collector off | 14 s | 138 |
| All at once, once a large heap may gather 30 s of garbage and a listing decodes no rows | See [the scripts' runs](catching-up-gently.md#the-scripts) | |

**Wrong guess:** that the first seconds' claims set the p99. A profile by the half second showed that the bad seconds were those in which a survivor collected. Both did so together, 2 s into the refill and again 4 s later,
as a calm cycle had left them little room. Each collection then took 40% of a core for a second, and the two cores were full. Between those the p99 was 25 to 100 ms.
Counting a batch as three or six repairs was tried too, but other work spoiled those runs. With six the refill took 37 s.

**The failed pushes were an overload of the machine.** Two more such runs failed pushes, one of them while a compiler had all the cores, and seconds after its refill had ended.
With no fault at all, four busy processes on each core for 10 s had 2,296 pushes told `busy`. None was unknown, and the p99 was 10 ms a second after they had stopped.
