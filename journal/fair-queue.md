# A fair queue on the loop, in place of admission

This decision stands. It replaces [admission.md](admission.md). [scheduling.md](../docs/scheduling.md) describes the result, and [long-work.md](long-work.md) the other half.

## The problem

`admission` inferred an overload from the latency of calls, with four regimes. Beside three times the capacity, a quiet repository's p99 was still 40 to 130 times calm.
Any limit that kept latency low halved the capacity, because the cluster batches less.

## Options

| Option | Verdict |
|---|---|
| A window for each repository that follows its calls' latency | Not built. A long route, a slow disk or one large push would close it |
| New commands wait behind their repository's work, by queueing the probe | Not built. A probe is cheap and shared, so a node that is idle for a moment would let a flood in |
| Start-time fair queueing | Not built. Among 100 busy repositories, a quiet one that has used 0.3 ms waits for each of them to use as much, at every step |
| Least recent use first, with light accounts in one line; and a gate that follows the backlog which the nodes report | Taken |

## What was measured

One run each, of 6 to 8 s, on a 32-vCPU machine. Two runs of one build differ by up to a sixth. `storms` and `overload` had 8 cores for five processes, and `saturated` 16.

| Step | `storms`: quiet p99 over calm | `overload`: the same | Served, over capacity | `saturated`, pushes/s |
|---|---|---|---|---|
| Messages wait 0.3 ms; calls times backlog are at most 250 ms | 4.1 | 5.6 | 0.73 | 6,559 |
| The same build, first in, first out | | | | 7,887 |
| [No waiting for a role's lock](lean-requests.md), and a gate that closes as the square of the backlog | | 6.1 | 0.89 | 9,193 |
| The same, but messages wait 1.5 ms | | | | 12,043 |
| The same, first in, first out | | | | 12,017 |
| The wait of messages follows the light accounts' share | 15.6 | 6.5 | 0.82 | 10,452 |
| And time slices of 0.25 ms | 7.5 | 8.8 | 0.78 | 11,163 |

No quiet request failed in any of these. In milliseconds the quiet p99 in `overload` was 41 to 62, where `7eb7592` had 959.

**The target of three times calm is missed.** With five processes on eight full cores, a push waits in the kernel's queue at each of a dozen steps, and no order inside a process helps with that.
On six cores, a gate six times tighter gave 2.3 times calm, but it left a third of the cores idle. The first, tight gate also halved `contend`.

## On separate machines

Three nodes of 2 cores and one gateway of 4, over HTTPS, with 3 ms between them and tunnels that use the same cores. The capacity was about 1,000 pushes a second with reads, and a crowd offered 4,000. One run each.

| Handshakes | Quiet requests that failed | Quiet p99, ms (calm: 26 to 39) | Crowd's pushes/s |
|---|---|---|---|
| Had no account, so thousands stood before the messages. The backlog passed a second, and the gate closed for all | 126 | The timeout | 648 |
| Had a third of the time, and no more were accepted than could be greeted. Quiet clients stood in the kernel's queue behind the crowd | 478 | The timeout | 493 |
| Have a third of the time, with addresses in turn. Two runs | 0 | 218 and 408 | 598 and 433 |

So only about half of the capacity is served there: the crowd's clients time out and connect again, and each handshake costs what a command would.

With 512 pushes in flight to one repository, none failed, at 2,000 a second. But its coordinator was found slow, as its round trips took 40 ms against 10, and all its groups moved, and then the next node's.
Taking the backlog off each round trip made the busy nodes seem quick, and so an idle one slow. Raising the limit by twice a node's median backlog came too late, as a median takes seconds to rise.
With a backlog that counts once it has lasted 0.3 s, no group moved in two runs, though one node once found another slow.

## Wrong guesses

- **That order is free.** Serving messages first makes smaller batches, which cost a fifth of the capacity. Half of a Zipf load is light repositories, so it cannot be given up for them all.
  Now it is given up only for a minority. The two rows of that step do not show that this rule beats a constant: it was chosen on one pair of runs on a busy machine, where the quiet median fell from 37 to 14 ms.
- **That a request which is answered from a lease need not pass the gate.** The listing that follows it counts as begun, so the line of begun calls grew to 7 s, and clients left with half of their command done.
- **That more threads at hand would cut the wait.** Starting one whenever the process was 70% busy cost 13% of the time, in one run. It is out.
- **That the mean wait shows contention.** Tasks come in bursts, so a storm's repository was often not charged. Now any turn is that ends with others waiting.
- **That the backlog could be that of any one node.** One slow node would then put off every hedge, which is what gets around it. It is the majority's.

## Left

A subject's share is by turns at the gateway, and not by time. A subject that spreads over many repositories gets as many shares. Clients behind one address share one line for their handshakes.
