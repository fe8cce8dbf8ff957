# The capacity of one machine

The changes stand. The target of 1.3 times `6adb15dc`, with five reads for each push, is missed.

## The problem

[Three pairs of runs](sharing-against-0.7.0.md) had put the capacity 4 to 8% below `6adb15dc`, and the servers seemed to use only 11 to 14 of their 16 cores. We expected a dearer read, and a lock.

**We found neither.** These runs of 5 s were on a quiet 32-core machine, with 16 cores for the servers and one generator, which was 62% idle.

| | Pushes a second | Nodes' ms; gateways' ms | Cores | Stolen |
|---|---|---|---|---|
| `6adb15dc` | 4,872; 5,066 | 1.61; 1.39, and 1.39; 1.41 | 14.6; 14.2 | 0.4%; 4.1% |
| `9e169958` | 5,025; 5,036; 5,178 | 1.37 to 1.45; 1.40 to 1.45 | 14.3 to 14.4 | 0.2 to 0.8% |
| The same, under `perf` | 4,841; 4,374 | 1.43; 1.45, and 1.49; 1.61 | 13.9; 13.5 | 2.5%; 9.3% |
| With 1,500 clients, not 512 | 5,069 | 1.33; 1.47 | 14.2 | 0.4% |
| With 16 threads a process, not 7 | 4,922 | 1.43; 1.46 | 14.2 | 0.6% |
| With even traffic | 5,149 | 1.33; 1.41 | 14.2 | 0.3% |
| With the data in memory | 5,345 | 1.34; 1.39 | 14.6 | 0.3% |

Both builds sent 12.7 to 13.2 messages and allocated about 415 times in the gateways for a push, and allocated about 380 times in the nodes.
What is new on a read's path is small: the gate is 1.5% of a gateway, the tenants' accounts 1.8%, and the filter of reserved names 0.3%. So a fall of more than about 2% was noise.

## Where the time goes

The servers are short of processors, and of nothing else. Yet 1.3 cores were idle while 7 to 8 threads, on average, waited in the kernel's queues. They changed threads 38,000 times a second.
The kernel's `finish_task_switch` alone was 4 to 5% of both roles, which is 15 to 20 µs for each change. A gateway's threads together waited 0.8 s a second for locks, three quarters of it for the loop's.
That lock is held for about a microsecond, so we infer that its holders were losing their processors.

The rest is flat. This profile is of `9e169958` on six cores.

| A gateway, 45% of the time | % | A node, 55% | % |
|---|---|---|---|
| Sockets, in the kernel | 17 | Checking packs, of which inflating is 14 and hashing 8 | 30 |
| Asking the nodes and reading their answers | 17 | Reading, decoding and writing messages | 17 |
| Parsing HTTP, the door, tokens and headers | 12 | The roles' events | 12 |
| The loop and Go's scheduler | 9 | Recording and publishing | 8 |
| The access log and its counts | 6 | Serving fetches and changes | 7 |
| Allocating, within all rows | 6 | The log and Pebble | 4 |
| Clocks, within all rows | 4 | The loop, Go's scheduler and the collector | 7 |

A push and its reads are 14.5 HTTP requests, of 97 µs each, and three checks of one pack. The clients and the design fix both numbers.
Reads of one repository that arrive together already share a probe, and equal fetches a pack.

## Two designs

Five processes share the cores, and each wakes the others for a handful of messages. So either they wake each other less often, or a wake-up must disturb less.

**A beat** ([the patch](experiments/capacity/beat.patch), on `0307f96b`). Answers, batches of messages and the log's syncs wait for the next millisecond, and then go together.
We expected larger batches, fewer wake-ups and a warm path through the kernel.

**No preemption.** The threads use Linux's `SCHED_BATCH`, so one that wakes waits for an idle core or the end of a slice.

One cluster changed its setting each second, in turn, under the load of the row `capacity`. Each row is ten such seconds on the quiet machine, of which the host stole 0.3%.

| | Pushes a second: mean (range) | A push's p99, ms |
|---|---|---|
| As before | 4,808 (4,168 to 5,255) | 93 |
| Slices of 4 ms, not 0.25 | 4,798 (4,502 to 5,051) | 85 |
| **Those, and no preemption** | **5,280** (4,708 to 5,728) | 75 |
| That, and the poller sleeps 0.4 ms before it waits | 5,169 (4,740 to 5,392) | 73 |
| The beat alone | 4,665 (4,354 to 5,080) | 65 |
| The beat, no preemption, and another runner only after 2 ms | 4,738 (4,184 to 5,057) | 63 |
| That, with the poller's sleep | 4,718 (4,005 to 5,091) | 56 |
| That, without the sleep, but the beat comes early once the queue is empty | 4,885 (4,357 to 5,318) | 62 |
| With the sleep, and syncs 4 ms apart | 4,637 (4,275 to 5,053) | 59 |
| Without either, and a beat of 2 ms | 3,907 (3,648 to 4,183) | 58 |

**The beat lost.** A client's push and reads pass some 36 sends in a row, and each now waited. The fall with a longer beat suggests that 512 clients then no longer fill the machine, so it might do better with more. It did shorten the p99.
[An earlier form](experiments/capacity/gaps.patch) kept least gaps between writes and between syncs. On four cores it gained 7 to 9% together with no preemption, and nothing without.

We had guessed that the short slices were to blame, and [an earlier trial](the-peak.md#what-did-not-pay) of longer ones had been as empty as this one. It is the wake-ups.

**The rule.** Short slices and preemption are what let a push pass a clone, so they stay. A process gives them up only *at its peak*:
while its own short work takes a quarter of its processors and at least one, and those are under 15% idle. A machine that is full of other work is not at its peak.
At capacity a node uses a third of its seven processors, and a gateway half. In the row `beside-ci`, scaled to six cores, their short work took 0.12 and 0.17 of their three, and neither reached its peak.

**All of a machine's processes must do it, or none.** Under pushes alone only the nodes were heavy enough, so the gateways preempted them and were never preempted.
We saw that only in separate runs. Switching each second hid it, perhaps because most of that row's clients wait for the busiest repository's 64 branches, and that reserve lasts for a second.
These are saturated pushes a second on five cores of a busy machine, in alternated runs of 6 s.

| Preemption | |
|---|---|
| As before | 4,920; 5,751; 5,362 |
| Given up by the nodes alone | 4,691; 5,633; 4,833 |
| By all, always | 5,416; 5,809; 5,455 |
| As before, a little later | 4,432; 4,701; 4,327 |
| By all, under the final rule | 3,076; 4,692; 4,181. In the first and the last, the generator's core was 7 and 10% idle |

So a process that is at its peak by its own work says so in its batches, and the others on its machine follow.

## What the rule gains by itself

`f9cf5e48` ran with and without it, alternately, on the quiet machine with 2,000 repositories, for 5 and 3 s. The host stole 5% in the first pair of `capacity`, and otherwise under 3%. No command failed.

| | Without | With | Medians |
|---|---|---|---|
| `capacity`, pushes a second | 4,308; 5,204; 4,992 | 5,136; 5,483; 5,361 | 1.07 |
| A push's median; p99, ms | 28, 22, 23; 102, 85, 90 | 28, 26, 27; 77, 74, 75 | |
| `saturated` | 10,967; 12,064; 12,228 | 12,315; 12,834; 12,939 | 1.06 |

That is less than the tenth that switching each second had shown, and the median wait rises by about 4 ms.

## Against `6adb15dc`

Three alternated runs on the 32-core machine, with 2,000 repositories, for 5 and 3 s. **The host stole so much that they decide nothing.** The stolen part is in brackets. No command failed.

| | `6adb15dc` | `f9cf5e48` |
|---|---|---|
| `capacity` | 2,496 (45%); 4,772 (13%); 3,408 (34%) | 5,138 (3%); 2,933 (45%); 4,081 (22%) |
| `saturated` | 9,511 (9%); 6,778 (44%); 8,710 (26%) | 11,132 (3%); 10,268 (16%); 10,131 (15%) |
| `beside-ci`, once | | 3.4 times calm (28%) |

## Smaller changes

None of these can be seen by itself in the capacity, whose runs differ by 3%.

| Change | What it removes |
|---|---|
| Plain lines of the log are written without `slog`'s handler | A line takes 0.53 µs, not 1.62. The handler was 3.3% of a gateway |
| A task finds itself in a table, and not in a `sync.Map` | That search was 1.1% of a gateway and 0.4% of a node |
| Accounts are charged in ticks of 0.5 ms | About nine charges in ten, which were 1% of a gateway, all under the loop's lock |
| A poll's tasks are queued under one hold of that lock | One of a request's three holds |

## What stands in the way

A push and its reads take 2.7 ms, and 1.3 times the capacity needs about 2.2. No row of the profile is a third of its role, and the largest is the check that every replica must make.

A second look, at `2d568ce2` on three cores, found nothing to take. There a push and its reads cost 2.15 ms. That is another processor, but it suggests that a fifth of the cost on 16 cores is the price of spreading.

| Row | Share of its role | What it could give |
|---|---|---|
| Inflating | 15% of a node | Three quarters of it is the inner loop in assembly, which [already beats the library](lean-objects.md) |
| Objects' ids, with collision detection | 7% | `sha1cd` already uses the SHA instructions and AVX2. Plain SHA-1 would save under half |
| Packs' checksums and digests | 4% | They use those instructions too |
| Sockets | 16% of a gateway | The clients fix the number of requests |
| Clocks | 3.7% | Its largest caller has 0.5% |
| Allocating | 5% | Its largest caller has 0.4% |

With the libraries and the kernel charged to their callers, no other function of a gateway reaches 1.2%. By calculation, removing all clocks and allocations from both roles would gain under a tenth.

The beat's shorter p99 may be worth having in an open loop, which was not tried.
