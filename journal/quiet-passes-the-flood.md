# Quiet repositories pass a flood at the nodes too

This follows [what a flood costs](what-a-flood-costs.md). A quiet push's median wait in a flood fell by about a quarter, and its p99 by about half in most runs.
**A p99 of five times calm was not shown, and the share that is served did not rise.** The deciding runs were on a host that stole 40 to 55% of the processors, so they are weak evidence.

## The method

[One build with switches](experiments/flood-switches.patch), on `747a65d1` with its messages generated again, took the next setting each second of one flood. The load was that of the row `flood`.
Shares are of the capacity, in pushes. Waits are those of the quiet pushes, in ms. A cell has only 200 to 300 of them, so its p99 is rough.
Usage is remembered across the seconds, which flatters the setting "as before".

## The problem

We expected that a quiet push waits in the nodes' queues of tasks, and that a mark would cure it. That was only the tail. There were three causes.

1. **Every tenant is heavy in a flood,** so a quiet push waited at each node behind all tenants that had used less than its own.
2. **At 1.3 times the capacity, 15 to 50% of the requests found the gateway's line empty.** Those were neither judged nor counted, so a quiet one did not pass anything. We found that by counting, after a switch that knew the quiet repositories by name had done far better than the mark.
3. **Each task without an account waited up to 1.5 ms,** so that batches grew. A push passes a dozen or more of those, which set the median.

## The design

- In an overload the gate judges every request. It calls a repository quiet if it has had a command or two, or if its rank is a quarter of the usual one.
  By count, that marked over 99% of the quiet load's requests and about 17% of the flood's. The first test alone missed 4 to 8% of the quiet reads.
- Each process has a set of quiet repositories. The transport appends a field to requests about them, and answers echo it. An earlier release ignores the field, so it needs no level. The latest request about a repository stands.
- Quiet tasks take every other turn, so a flood that only seems quiet starves nobody.
- **The wait for a batch moved from the tasks to the messages.** In a flood on a busy machine, no task without an account waits, and messages that are not quiet wait up to 1.5 ms for others.

Nothing is marked outside an overload. A crowd that merely keeps the cluster full has rare repositories too, and would otherwise lose its batches.
So in a burst a quiet request no longer runs among the gateway's urgent tasks, as it did. It still passes the line, and has its tenant's share of the loop.

## What each step gains

These are three floods of 1.3 times, with 8 cores for the servers. The host stole 55, 45 and 41% of the processors, and the calm p99 was 33, 11 and 13 ms. Each row adds to the one above.

| | Share | Median | p99 | Messages in a batch |
|---|---|---|---|---|
| As before | 0.59, 0.58, 0.66 | 57, 32, 38 | 161, 102, 173 | 3.9, 3.3, 3.7 |
| Every request is judged | 0.61, 0.54, 0.72 | 46, 35, 31 | 127, 118, 96 | 3.8, 3.5, 3.7 |
| The mark | 0.65, 0.56, 0.71 | 40, 33, 29 | 127, 104, 61 | 4.2, 3.6, 3.7 |
| Tasks without an account do not wait | 0.53, 0.54, 0.64 | 45, 26, 25 | 143, 73, 53 | 2.5, 1.9, 2.0 |
| **The flood's messages wait** | 0.52, 0.63, 0.69 | 45, 24, 24 | 166, 51, 52 | 4.4, 4.6, 4.7 |
| That, with 384 places. Not kept | 0.62, 0.57, 0.74 | 58, 27, 30 | 161, 60, 73 | 5.2, 4.5, 5.2 |

At three times, the generators in those runs were 0.2 to 0.6 s late. The p99 was 148 to 3,040 ms in every row, and no row was better.

On three cores of a busy machine, the first five rows had a p99 of 190, 194, 90, 62 and 78 ms at 1.3 times, and 170, 192, 154, 63 and 87 at 2.5 times. Their shares were 0.63 to 0.73.
In six such floods, the last two steps together changed the share by −0.09 to +0.02, and by −0.02 on average.
One pair of whole builds there, at 1.5 times, had 175 and 114 ms, and shares of 0.82 and 0.81.

With the final build, a burst of 10,153 commands was served whole, twice. A node that was killed at twice the capacity broke no promise, and failed no quiet command.
Under TLS, one pair on three cores served 0.28 with either build, but its generator had no time to spare.

## What lost

These are means of three floods for each load, on 8 cores of which 1 to 15% were stolen. The mark was an early one, without the first step above. The calm p99 was 9 to 11 ms.

| | 1.3 times: share; median; p99 | 3 times |
|---|---|---|
| As before | 0.76; 29; 100 | 0.63; 32; 74 |
| The mark | 0.74; 28; 92 | 0.61; 27; 60 |
| Quiet repositories known by name | 0.70; 26; 58 | 0.61; 25; 55 |
| The mark, and tasks wait 0.2 ms for a batch | 0.72; 20; 58 | 0.59; 24; 54 |
| The mark, and the transport's and the log's tasks go first after a quiet one | 0.75; 24; 84 | 0.59; 25; 61 |
| The mark, and no `SCHED_BATCH` | 0.66; 19; 67 | 0.59; 19; 43 |
| The mark, and one or two runners fewer | 0.70; 19; 61 | 0.59; 24; 51 |
| The mark, and 48 places | 0.69; 19; 50 | 0.60; 23; 47 |
| The mark, and 384 places | 0.74; 28; 102 | 0.63; 38; 118 |
| The mark, and waiters start in groups of 48 | 0.73; 29; 87 | 0.62; 31; 68 |
| Groups of 96, in 384 places | 0.81; 30; 171 | 0.61; 32; 157 |

Whatever shortens the waits costs some of the share. Only the last row served more, in two runs of three at 1.3 times, and it nearly doubled the p99. So the places stay as they were, and waiters do not start in groups.

**Refusing reads before pushes meets the row, and serves no more.** A busy repository's new reads ranked sixteen times higher. These are two runs each on three busy cores.
"All work" counts a push as 0.46 of a push with its five reads, by the two capacities.

| | Pushes | Reads | All work | Quiet median |
|---|---|---|---|---|
| 1.3 times | 0.86, 0.76 | 0.80, 0.65 | 0.83, 0.70 | 22, 27 |
| Reads give way | 1.06, 1.05 | 0.46, 0.45 | 0.74, 0.73 | 42, 47 |
| 2.5 times | 0.84, 0.73 | 0.56, 0.44 | 0.69, 0.57 | 21, 23 |
| Reads give way | 1.19, 1.02 | 0.21, 0.19 | 0.66, 0.57 | 41, 40 |

It also lets a tenant that pushes take more than one that reads. It was not kept.

## What stands in the way

- **The kernel's queues.** Five processes share the cores, and the kernel does not know which thread has a quiet task. With every task of a quiet push first in its loop, the median on three cores was still 27 to 32 ms.
  Nodes on machines of their own would not have that wait, which we did not measure.
- **The first second is not the loss.** The row leaves out three seconds of warming up. In one flood without those, the first second served 0.73, and the next nine 0.61 to 0.91.
- **Refusals.** At twice the capacity, accepting and refusing new connections were 15% of a gateway, and over half of that was the kernel's. No function of our own stood out, so nothing was changed.
  The gateway does not end a kept connection with its refusal. The generator does, as Git exits then.
