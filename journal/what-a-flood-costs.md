# What a flood costs

[The line](one-line.md) served 0.5 to 0.7 of the capacity, where the aims were 0.95 at 1.3 times and 0.9 at three. This page accounts for part of the rest. **Those two aims are still missed,** and so is a quiet p99 of five times calm.
Under TLS the share is 0.70 to 0.90, where the aim is 0.8.

## What is not the cause

Runs on "the quiet machine" are single, of 2 to 12 s, on 32 virtual AMD EPYC processors.

| Guess | Test | Result |
|---|---|---|
| The generator slows the servers through shared cores | The capacity beside eight busy loops on the generator's cores | 0.91, 0.94 and 1.02 of that without. It explains a tenth at most |
| Fairness serves a dearer mix, with fewer cached reads | The capacity with even traffic, on six cores of a busy machine | 2,240 against 2,149 |
| Few places make small batches | 96, 256 and 512 places in turn, within one flood | See below. No steady gain, and the quiet p99 grows |
| The line is too short, and runs dry | 400 in place of 64 | No gain. The servers were as busy as at the capacity: 7.2 of 8 cores against 7.4 |
| Commands are refused after they have begun | The generator's failures | All were of a command's first request |
| The cluster ages during the row | The capacity again after the flood | 0.91, 0.91 and 1.05 of the first. A flush of Pebble, which the first seconds lack, took 7% of the nodes in two profiles |

| Servers' cores, load | 96 places | 256 | 512 |
|---|---|---|---|
| 16, 1.3 times: share of pushes; of reads; quiet p99 in ms | 0.71; 0.60; 38 | 0.72; 0.59; 36 | 0.71; 0.57; 62 |
| 8, 1.3 times | 0.57; 0.43; 36 | 0.67; 0.55; 65 | 0.66; 0.52; 113 |
| 8, 3 times | 0.64; 0.28; 49 | 0.59; 0.26; 112 | 0.58; 0.29; 222 |

With 16 cores for the servers, the generator cannot offer three times their capacity: it was 6 to 17% idle, and under TLS 3%. So judge that load on 8.

## Where the time goes

These are from `perf`, on four cores of a busy Xeon, in µs for each command that was served. At 1.4 times 0.9 commands were refused for each, and at three times 6.3.

| | Capacity | 1.4 times | 3 times |
|---|---|---|---|
| Gateways | 179 | 241 | 511 |
| Of that: accepting, and refusing new connections | 0 | 18 | 133 |
| Refusing on kept connections, and closing them | 0 | 10 | 24 |
| The door, for all requests | 3 | 13 | 22 |
| Asking for backlogs, partly within the rows above | 1 | 11 | 23 |
| Writing to the nodes | 6 | 11 | 19 |
| Nodes | 209 | 272 | 384 |
| Idle | 19 | 35 | 83 |

The nodes' rise is partly the mix, which has more pushes in a flood. No one cause is large.

- **A refusal at the accept costs 21 µs there,** of which the kernel has two thirds. On the quiet machine, the gateways' time at two loads gives 46 µs.
- **The flood's commands are not the capacity's.** The capacity is measured on connections that stay open. In a flood each refusal ends a connection, so most commands that are served pay for a new one, and for its refusal later.
  By the same two loads, a served command then costs the quiet machine's gateways 333 µs, against 200.
- **But connections are only about a third of the loss at 1.3 times.** With a generator that keeps its connection after a refusal, 8 quiet cores served 0.80 in pushes and 0.67 in reads, against 0.70 and 0.58 in the run before it.
  The nodes, which see no refusal, then still took a fifth more time for a push. Smaller batches are part of that: a gateway's had 2.5 to 3.3 messages in a flood, and 6 at the capacity. The rest is not explained.
- **Each loss is multiplied.** A command that is not served is one more to refuse.

With a command of C = 400 µs and a refusal of r = 46, the most that can be served is (C − m·r) / (C − r): **0.96 at 1.3 times, and 0.74 at three.** With 133 µs more for each served command it is 0.70 and 0.54. Both costs come from the same runs, so that agreement is no independent check.
So 0.9 at three times needs a refusal of under 19 µs, and no other loss.

A quiet push is not held up by the gate. In a flood on four cores, its p99 was 99 ms, that of its wait in line 11, and that of its commit 71. It waits in the nodes' queues, which cannot tell it from the flood's.

## Handshakes

- **The row measured its generator.** That tried each reset connection three times, with a new key for each, and ran nine seconds late. Git tries once, and the row now does too.
- **A handshake passed requests that waited for the nodes,** since it needs no node. On a shared machine it took their processors, and its command was then refused.
  Now it passes only while the machine has idle processors. And while handshakes are being refused, a request may wait behind twice the line, so that none is refused after its handshake.
- **A quarter of the refusals came after the hello had been parsed,** because the line had grown since the accept. Such a connection now has the longer allowance too: 4,031 of 16,355 became 103 of 13,696.

These were not timed apart, so we do not know how much of the rise from the earlier 0.55 is the generator's. With the first two, one run on 8 quiet cores served 0.77.
`6adb15dc` and the build with all three then took turns there, at three times for 3 s, under one generator. The quiet load, a further 0.03, is not in the shares.

| | `6adb15dc` | Now |
|---|---|---|
| Capacity, pushes a second | 1,179, 1,206, 1,271 | 1,145, 1,184, 1,089 |
| Share of pushes; of reads | 0.91, 0.82, 0.97; 0.91, 0.78, 0.99 | 0.77, 0.70, 0.90; 0.77, 0.69, 0.87 |
| Commands that the generator dropped unsent | 40,348, 46,524, 46,139 | 0 |
| p99 of a failure | The timeout | 21, 23, 17 ms |
| Quiet p99, ms; times calm | 255, 1,428, 126; 28, 158, 14 | 85, 70, 79; 6.6, 9.0, 9.1 |
| Quiet commands that failed | 0 | 0 |

**The old build serves more in so short a run.** It keeps the excess waiting, so the generator runs out of connections and sends no more, and the gateways pay for no refusal. Clients that give up and come back [bring it to next to nothing](one-line.md#results).

**Clients at the flood's address** now get their handshakes if the gateway has idle processors, or if the flood keeps its connections. Otherwise they are still reset with it.
Nothing in a hello tells them apart, and at three times the capacity the handshakes alone would take one and a half times the processors.

One gateway on one core took twice its capacity in listings, each on a new connection. Over HTTP/2 it served 0.74 and 0.77, and over SSH 1.08. No command from another address failed.
A node that was killed at twice the capacity broke no promise and failed no quiet command, and the quiet p99 was 5 ms two seconds after the flood.

## What was tried

| Change | Result | Kept |
|---|---|---|
| Remembering each backlog for 2 ms | Asking was 6% of an overloaded gateway, and no longer shows among its largest costs | Yes |
| [Starting waiters in groups](experiments/gate-in-groups.patch) | 39% fewer batches to the nodes. On four busy cores no more was served. On 8 quiet ones, four periods of 3 s served 6 to 14% more than those around them, which varied by as much | Not yet. In the tests' model, two repositories of a tenant then got less equal shares |
| Letting connections gather for a millisecond before accepting, in the same patch | 10 µs for each refusal, with it and without. No clear gain on the quiet machine | No |
| Refusing new connections before kept ones | Not built. A client's pool knows nothing of repositories, so this saves connections only as far as it gives up fairness | No |
| Refusing every read before any push | Not built. It would meet the row, which counts pushes, and serve no more work | No |

## What stands in the way

[A later page](quiet-passes-the-flood.md) has what became of the first and the last of these.

- Small batches in a flood. Starting waiters in groups is the next thing to finish.
- The kernel's cost of a connection. Only a filter in front of the accept, or a proxy that keeps its connections, avoids it.
- The nodes do not know which requests are quiet. A mark in the gateway's messages would let them pass there too, and the places could then stay at 512.
