# Background work gives way, and a busy node is not slow

This decision stands. It cures [compactions that silenced a node](bugs/refill-compaction-silences-node.md),
[thin packs that were completed together](bugs/thin-packs-complete-together.md) and [false marks](bugs/busy-node-is-marked-slow.md).
With a node down, no push now fails. The p99 is still two to four times that of a usual three seconds, because of collections.

## Why Go starved the loop

A flight recorder wrote an execution trace whenever a one-core node's backlog passed 200 ms. The traces showed three things.

**A goroutine that never gives way leaves the loop a twentieth.** A runner yielded after each millisecond, and Go lets the other run for 10 to 20 ms.
In each 100 ms of a compaction, Pebble had 63 to 87 ms and the loop 1 to 12.

**Two goroutines that hand each other blocks leave it nothing.** In one trace a runner was runnable for 135 ms, while goroutines that timers woke ran on time.
In 60 ms of that, Pebble's two goroutines changed places 312 times, and neither was interrupted. Go's `proc.go` explains it:

- A goroutine that a channel wakes runs next, in the slice of the one that woke it. So the processor's own queue is never empty.
- A timer's goroutine pushes one of the pair to the back of that queue. It comes back with a new slice, so no slice reaches the 10 ms at which Go interrupts.
- A goroutine that has yielded, left a system call or been woken by the sockets waits in the global queue. That is looked at once in 61 slices.

So the wait is 61 times the timer's period, and the scheduler of jobs ticks every 10 ms. A program with only such a pair, a sleeper and a loop of `runtime.Gosched` confirms it:

| The sleeper's period, ms | None | 2 | 5 | 10 | 20 |
|---|---|---|---|---|---|
| The longest `Gosched`, ms | 37 | 125 | 333 | 601 | 41 |

**A goroutine that does yield still hides the sockets.** Go polls them only every 10 ms while anything can run, and its sweeper can for 0.4 s after each collection.

## Options for the database

| Option | Verdict |
|---|---|
| `GiveWay` after each block | The tester's patch, which failed 0, 0 and 1,565 pushes. It leaves a compaction a third of the core, and pushes need 70% |
| Compactions as jobs | Not built. Pebble has no hook for flushes, and cleaning waits for minutes behind a replay |
| More Go processors than cores | Not built. The kernel would give a compaction half, and the collector's idle workers more |
| Yield into the processor's own queue | Not built. The log's sync comes back through the global one, and would starve instead |
| **Rest while short work waits over 1 ms, keeping an eighth; no rest once behind** | Taken. It needs no knowledge of the number of cores |

A size of memtable for each start makes replicas drift apart. A thin pack's size follows from its name, so two replicas that meet once are unlikely to meet again.
Neither was timed apart from giving way.

## Options for the marks

| Option | Verdict |
|---|---|
| Need more late windows for a mark | Not built. A collection lasts for seconds, and a slow link would be found as much later |
| Take the backlog off each round trip | [Tried before](fair-queue.md). It made busy nodes seem quick. A paused node has a backlog too |
| Add the wait to the header's `held` | Not built. Timeouts would shrink just as a node needs them longer |
| **Report the wait that the process's own processor time explains, and judge what is left** | Taken. The limit still follows the others' whole round trips |

We first held a node's reported round trip to the others' reports alone. Those are now often zero, and one busy node was marked for 21 ms. That limit has since been raised too.

## What each change gains

These ran side by side on an idle machine of 32 cores, three times, with a core for each node. The variants changed cores between runs.
The first table is `refill-compaction-silences-node.sh`: one node of three is down, at 62% of the capacity that each run measured, for 100,000 pushes.

| Build | Pushes a second | Failed | Found down | Claims | p99, ms |
|---|---|---|---|---|---|
| `654dd2f1` | 1,421; 1,561; 1,470 | 3,865; 3,301; 978 | 0; 2; 2 | 0; 71; 273 | Timeout; timeout; 2,673 |
| With the database's change alone | 1,124; 1,414; 1,765 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 369; 331; 488 |
| With `Busy` alone | 1,150; 1,525; 1,752 | 0; 2,515; 5,239 | 0; 0; 0 | 40; 16; 21 | 913; timeout; timeout |
| `e50fc8ba`, which also has a smaller heap | 1,354; 1,687; 1,807 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 218; 227; 256 |

No build marked a node slow there, as each survivor has only one peer. So this does not show what `Busy` gains, and **we never repeated the tester's 14,200 claims**.
With all three nodes up and `Busy`, one run of 70 s on a crowded machine had no mark and 74 claims.

The second is one repository at 1,500 pushes a second for 30 s, with all nodes up.

| Build | p99, ms | Slowest, ms |
|---|---|---|
| `654dd2f1` | 835; 2,568; 802 | 1,005; 2,969; 1,037 |
| With the thin packs' change alone | 122; 102; 22 | 186; 145; 50 |

The loop's two changes were timed alone only in its own benchmarks, once each, on one processor beside four goroutines:

| Benchmark | Before | After |
|---|---|---|
| `ShareBesideLongWork`: the loop's share, if they never give way | 3.5% | 11% |
| The same, if they do | 37% | 51% |
| `EchoBesideLongWork`: an echo, if they only yield, as the sweeper does | 10.4 ms | 0.6 ms |

The timer costs a busy one-core process up to a thousand wakes a second.

## Worse runs

On the crowded machine, before the heap was smaller, a run of 230 s with a node down failed 999 pushes in one burst. The script failed 69 in its first 15 s,
where `654dd2f1`, with the recorder on, had failed 1,243. Neither burst was traced. With the smaller heap, a run of 220 s failed none.

## What stands in the way

The least that a node can spend on a compaction is its idle time, and compactions no longer stand out. In the run of 220 s, the backlog passed 150 ms at least 16 times.
All six of the traces that we read showed a collection. One came about every 14 s on each node. It marked for a second with a quarter of the core, in slices of 20 ms,
while pushes wanted 72%. With one node down, every push needs both of the others.

So the p99 of `e50fc8ba` is 218 to 256 ms, where that of the median three seconds is 57 to 115. Against its first 15 s, which have collections too, it is 2.9, 1.3 and 0.9 times.
Go has no setting for the collector's quarter. What would help is less to mark, or less garbage for each push.
