# What the work on recovery gained and cost

The question is whether the changes to refills, catching up, background work and the heap cost anything where the targets were already met.
Each change's own gain is with its design: [the short path in a move](the-short-path-in-a-move.md), [cost follows the change](cost-follows-the-change.md), [catching up in spans](catching-up-in-spans.md),
[background work](background-work.md), [its floors](background-floors.md) and [resting repositories](resting-repositories.md). [The fleet's run](where-the-time-goes.md#after-the-work-on-recovery) is apart.

## The rows that must stay met

0.8.0 and `949cc85a` ran alternately on a machine of 32 processors that did nothing else, with the later build's `scripts/targets`. Each load lasted 5 to 16 s. No push failed.

| Row | 0.8.0 | After |
|---|---|---|
| `saturated` with no reads, pushes a second | 10,589; 13,486; 12,667 | 12,558; 12,329; 12,830 |
| Its slowest push, ms | 540; 525; 1,062 | 665; 604; 428 |
| `latency` at 2,000 a second, p99 in ms | 13.3; 14.0; 13.4 | 11.8; 11.7; 11.8 |
| Its slowest push, ms | 39; 48; 45 | **57; 113; 98** |
| `kill` at 1,000 a second, times calm | 1.36; 1.40; 1.22 | 1.76; 1.53; 1.45 |
| `silent` | 1.82; 1.02; 1.55 | 1.42; 1.63; 1.89 |
| `stall` | 0.94; 0.95; 0.95 | 1.00; 0.96; 0.80 |
| `slow` | 1.15; 1.46; 1.03 | 1.35; 1.27; 1.10 |

Capacity is level, and the calm p99 is a tenth lower. The slowest push at 2,000 a second was worse in every pair, [as it was in two of three before this work](cost-of-level-14.md). We do not know why.
The faults stay within twice calm. `kill` has a higher ratio in every pair, though its p99 is level, at 13.7 to 13.8 ms against 11.6 to 15.3.

Not timed: saturation with reads, the faults at 1,500 a second, CI, aged repositories, the monorepo, a return, a rolling upgrade and a large push.

## The testers' scripts

0.8.0 and `6fa9a452` ran alternately on such a machine, with the six scripts side by side on processors of their own. That build lacks [the change to upkeep's floors](background-floors.md).

| Script | 0.8.0 | After |
|---|---|---|
| `hot-second-fault-fails-pushes`: failed pushes | 23,672; 25,628; 25,472 | 0; 0; 0 |
| `hot-drain-never-ends` | Not ended when the runs were stopped, after 112 s | Ended within 30, 82 and 30 s |
| `zone-empty-restart`: p99 in ms, where about 100 passes | Stopped before its report; 539; 493 | 113; 315; 106. All three fail |
| `zone-return-storm` | Passed three times | Passed three times |
| `zone-cut-from-peers` | Passed twice, and failed once by 7 ms | Passed twice. In the other run pushes failed before the fault |
| `zone-lossy-machine` | Never calm before the fault | Not calm twice. **The third run failed,** with a p99 of 412 ms against 142 |
| In that script, how many of the lossy machine's eight nodes the gateway found slow | 8; 7; 7 | **1; 2; 1** |

The last two rows may show a cost of [leaving a busy process's own delay out of a round trip](bugs/busy-node-is-marked-slow.md). The script's gateway shares one processor with control and the generator, and that is too little on these machines.
On another machine, where no run was calm either, the gateway found 6 and 7 nodes slow with that rule, 8, 8 and 5 without it, and 8 in 0.8.0. So the cause is not proved, and no run with a sound gateway has compared the two.

A second set compared 0.8.0 with `0b051b8d`, which has every change.

| Script | 0.8.0 | After |
|---|---|---|
| `refill-refuses-what-two-nodes-serve`: failed pushes | Two nodes could not serve the load; 1,238; 4,598 | 0; 0; 0 |
| Groups unfinished after 36 s | 16,212; 13,472; 15,571 | 0; 0; 0 |
| The refill's p99, over that with the node down | The timeout | 274 over 196; 318 over 117; 388 over 78 |
| `refill-compaction-silences-node`: failed pushes | 5,925; 3,079; 3,746 | 0; 0; 0 |
| `hot-second-fault-fails-pushes`: failed pushes | 25,820; 25,623; 25,319 | 0; 0; 0 |
| `hot-throttle-only-delays` | Failed three times | Passed three times |
| `zone-lossy-machine` with half of its nodes | Failed twice, and was not calm once | Never calm |
| Its median before the fault, ms | 8; 7; 5 | **396; 369; 771** |
| How many of the four lossy nodes the gateway found slow | 4; 4; 4 | 4; 1; 4 |

That script's first seconds of load were slower in every pair. We have not looked into why.
