# Serving an overload

This follows [the first gate](refusing-at-the-door.md). Its line is now short, reads get nearly the share of pushes at 1.5 times the capacity, and far fewer quiet commands fail.
The aim of 0.9 of the capacity is not shown at 1.5 and 3 times that load, and by calculation it cannot be met at 10 times.

## Where the time goes

On 8 cores a command costs about 410 µs, and a refusal about 30. That comes from the gateways' processor time at ten times the capacity.
In a `perf` profile of such a load, 41% of a gateway was system calls. Sending alone was 30%, which on loopback includes the receiver's TCP and waking it.
Parsing was 7%, and the token and the gate 9%. No other part was large. The generator's cores were half idle up to three times the capacity, and only a fifth at ten.
These loads keep their connections and use no TLS. A client that opens a connection for each command makes its refusal far dearer, which we did not measure.

With a command of C, a refusal of r and m times the capacity, the share that can be served is (C − m·r) / (C − r).

| A refusal costs | 1.5 times | 3 times | 10 times |
|---|---|---|---|
| 30 µs, as measured | 0.96 | 0.84 | 0.29 |
| 13 µs, about its system calls alone | 0.98 | 0.93 | 0.71 |
| 4.5 µs | 0.99 | 0.98 | 0.90 |

So at ten times a gateway could serve 0.9 only by not reading requests. It could then neither refuse them quickly nor find the quiet ones.

## What was wrong in the gate

| Fault | How we knew | Rule now |
|---|---|---|
| Each of 80 ranks had its own line of 64 | 2,400 calls were waiting in an overload | The busiest askers are refused at 16 calls, and the line from before the overload was known is cut. It stays near 50 |
| A hiccup of 20 ms put 64 quiet calls in line, and the next were refused | Quiet commands failed at 1.5 times | The allowed line grows with the square of how quiet the asker is |
| The first in line kept the backlog that it came with, and newcomers passed it | In the tests' model, 500 calls waited for 4.5 s | It asks again |
| Among thousands of repositories a fair share is two or three commands, so chance decided who was quiet | A twentieth of quiet commands still failed | Usage is remembered four times as long, and the first refusals count too |
| A peak of backlog kept the bounds tight after the queue had emptied | A fleet's gateways refused 18% while 61% busy. We inferred the cause, and did not trace it | The gateway's own backlog counts only for as long as its queue has stood |
| Each call asked for the backlog | 3.7% of a calm gateway | It asks only when the gate is full or overloaded |

## Measurements

Each row is one run of `past-capacity` for four seconds, with 8 cores of a quiet machine for the servers. A cell has the shares of pushes and of reads, and the failures among 2,400 quiet commands.
The quiet load, a further 0.03 of the capacity, is not in the shares. It had 1,000 repositories in the first five rows, each at a fifth of a fair share at three times. It then had 5,000.

| Build | Capacity | 1.5 times | 3 times | 10 times |
|---|---|---|---|---|
| The first gate | 2,280 | 0.83, 0.65; 138 | 0.85, 0.49; 515 | 0.33, 0.16; 2,104 |
| | 3,072 | 0.78, 0.59; 90 | 0.78, 0.43; 474 | 0.14, 0.08; 2,370 |
| The line by quietness alone, with 128 calls | 2,283 | 0.68, 0.65; 165 (17% stolen) | 0.83, 0.72; 118 | 0.46, 0.15; 1,277 |
| With 256 | 3,126 | 0.81, 0.78; 30 | 0.65, 0.53; 158 | 0.28, 0.07; 1,251 |
| With 512 | 3,016 | 0.79, 0.76; 22 | 0.63, 0.52; 109 | 0.14, 0.03; 1,425 |
| All but the standing backlog, with 32 calls | 2,958 | 0.58, 0.49; 1 | 0.34, 0.14; 186 (39% stolen) | 0.07, 0.02; 1,953 (18% stolen) |
| With 96 | 1,790 | 0.45, 0.35; 56 (60% stolen) | 0.69, 0.48; 12 (43% stolen) | |

With the new rules, the p99 of a refusal was 10 to 68 ms up to three times. At ten times the generator ran out of connections in every run.
Two seconds after each load no quiet command failed, and their p99 was 5 to 27 ms. During a load their median was 24 ms or more, against a calm p99 of about 6.
In the row `overload` with 32 calls, none failed, their p99 was 4.1 times calm, and the crowd got 0.70. The run of `c4598b86` beside it lost most of its time to the host.

The build that we kept, with 128 calls, ran only on three cores of a busy machine, once. It served 1.06 and 1.01 at 1.5 times, and 1.17 and 0.98 at three, with 11 and 0 quiet failures.
Its capacity read a quarter lower than that of the next run, so these shares are too high by about as much.

## What did not work

- **32 calls in an overload.** It halves the quiet median, and on three cores it seemed free. In one run on eight, the nodes' time for a push rose from 1.3 to 2.0 ms. It was in the fleet's build above.
  Even so the quiet p99 missed three times calm: a push passes a dozen queues, and a saturated machine keeps them all full. So we chose the capacity.
- **A usual usage that follows the last 256 commands.** In a hiccup only the quiet are let in, and they would become the usual. An arithmetic mean failed too, as the busiest repository kept it high and the line long.
- **Sending refusals together every 4 ms,** to spare wake-ups. Sending was 19 and 24% of a gateway with it, and 24 and 23% without.
- **A burst of 10,000 with the old grace.** The start of a flood stalls a gateway, which then excused a line of 8,000 for five seconds. No stall now excuses 6,000.
  The larger burst still has a price: a flood cannot be told from it for half a second, and its first seconds take more connections and fail some quiet commands.

## The soak

The row `soak` ran on three cores of a busy machine, with 800 aged repositories, 1.1 GB on each node and 256 MB for each process.

| Pushes a second | Troubles | p50, p99, ms | Failed |
|---|---|---|---|
| 400, before the set-up's maintenance had ended | Repack, kill, two cores of three | 365, timeout | 36,212 |
| 350 | None | 26, 229 | 0 |
| 250 | All five | 9, 91 | 0 |
| 560, which is 1,500 on eight cores | None, and then two cores of three | 40, 334 when calm | 0, and then 2,402 in six seconds |

`loadState` was 1.7% of the nodes' time. In the first run, maintenance took 36%, as each node's jobs have a floor of their own. Half of that indexed landings that nobody made, which has since been fixed.
At 560, checking pushes took 16% and reading pack indexes 6%. One run on a quiet machine timed out after 220 s with no result.
Ten seconds on half of the cores can fail nothing only if that half can nearly serve the load.

The gate's changes added about 300 lines and deleted 110, with their tests.
