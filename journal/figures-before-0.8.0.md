# The manual's figures before 0.8.0

These left the manual when [the release was measured](figures-of-0.8.0.md). Waits are of `e55a0337` and `bbd1f11f`, the overload of `ab74fc13`, cost and capacity of `5379423`, and the other rows of `7eb7592`.

## Method

The machine was a 32-vCPU AMD EPYC virtual machine that ran nothing else, on a host with other tenants. Three nodes and two gateways had 16 vCPUs, and the load had the other 16.
They shared one virtual disk, and talked over loopback. fsync, TLS between processes, token checks and object checks were on.
Clients made the requests that `git` makes, over kept HTTP/1.1 connections, as a proxy that ends TLS would. Stock Git is Debian's 2.39.5, the fastest that we found, on the servers' cores.

```sh
CGO_ENABLED=0 go build -o quorate ./cmd/quorate
DURATION=10 scripts/targets ./quorate saturated      # and so on, for each row below
```

[bench.md](../docs/bench.md) describes the rows, the traffic and how waits are counted. Each row ran three times, with a new cluster and a new seed, unless it says otherwise.
A cell gives the median, and then the worst run in brackets. The history checker found no broken promise in any run, and no request failed except where this page says so.

## Waits

These rows ran for 6 or 8 s on new repositories, with five reads for each push. The host stole up to 16% of the processors. The journal compares [`e55a0337`](the-peak.md#against-29f95cc) and [`bbd1f11f`](cost-of-level-11.md#against-the-headline-figures-of-29f95cc) with `29f95cc`.

| Row | Measures | Result | Build |
|---|---|---|---|
| `latency` | Median and p99 of a push at 2,000 a second | 4.4 ms (5.2) and 15 ms (19) | `e55a0337` |
| | Processor time for a push and its reads | 4.9 ms (5.0) | |
| `peak` | Pushes a second that are served of 5,000. The rest fail | 4,155 (3,861) | |
| `failover` | Slowest push of up to 80 KB at 1,500 a second, when a node is killed | 18 ms (65) | |
| | When it is paused, and when it resumes | 19 ms (25) and 24 ms (26) | |
| `peak`, with `RATE=3500` | p99 of a push. The worst run had 16% stolen, and 58,730 requests failed | 68 ms (the timeout) | `bbd1f11f` |
| `kill` | Slowest push of any size at 1,000 a second, in the 2 s after a node is killed | 37 ms (42) | |
| `silent` | The same after it stops answering | 34 ms (56) | |

## Overload

Past its capacity a cluster [serves less than that](one-line.md). This is the load of `flood`, cut to 3 s, on 16 vCPUs whose capacity was 4,446 to 5,389 pushes a second. Each cell has the range of three runs.
The generators shared the machine, and at three times could not always keep up.

| Offered, over the capacity | 1.3 | 3 |
|---|---|---|
| Share of the capacity that is served: pushes | 0.66 to 0.68 | 0.51 to 0.69 |
| The same for reads | 0.55 to 0.57 | 0.26 to 0.37 |
| p99 of quiet repositories, ms | 29 to 47 | 36 to 59 |
| Their commands that failed | 0 | 0 |

With a TLS handshake for each command (`flood-tls`), three runs on 8 vCPUs served 0.70 to 0.90 at three times. No quiet command failed, and their p99 was 70 to 85 ms. [The journal](what-a-flood-costs.md) says where the rest goes.

## Cost and capacity

These rows ran for 5 to 10 s on new repositories, with 1,000 of them for `cost-git` and `cost-sparse`. The first four had 8 vCPUs for the servers.

| Row | Measures | Result |
|---|---|---|
| `cost` | Processor time for a push and its five reads, at 700 a second | 4.1 ms (4.2) |
| `cost-git` | The same at 300 a second, with a TLS handshake and a 401 for each command | 8.0 ms (8.7) |
| `cost-real-git` | The same from the `git` command over HTTPS, at about 36 a second | 14 ms (14) |
| `cost-sparse` | The nodes' time alone, at 14 a second | 6.0 ms (6.1) |
| `saturated` | Pushes a second to 5,000 repositories, with no reads. Stock Git takes 758 (757) | 11,670 (9,200) |
| | Processor time for each | 1.3 ms (1.6) |
| `one-repository` | Pushes a second to one repository, with no reads | 11,070 (9,130) |

The same work costs more at a lower rate, as each message then wakes a thread and finds the processor's caches cold.
A separate load generator measured 7,800 to 8,300 saturated pushes a second, beside 520 to 590 for stock Git.

`7eb7592`, on which the sections below were measured, takes about twice the processor time.

## Races

| Row | Seconds | Measures | Quorate | Stock Git |
|---|---|---|---|---|
| `contend` | 8 | Pushes a second to one repository of 30,000 references, with five reads each | 4,400 (4,250) | |
| `race` | 4 | p99 of the answer to 300 racers for one branch | 19 ms (20) | 502 ms (502) |
| `monorepo` | 20 | Commits a second on main, from 700 bots that fetch, commit and push | 25 (25) | |
| | | p99 of an engineer's push to their own branch meanwhile | 47 ms (49) | |
| `monorepo-land` | 12 | Commits a second when the server [lands](../docs/landing.md) them, 9% of them by merging lines | 3,540 (3,535) | |
| | | p99 of one landing | 282 ms (293) | |

In the monorepo, 700 bots share 25 commits a second, so about half of them had not yet landed one when the run ended.

One run of `monorepo-land-long` offered 3,300 landings a second for ten minutes, beside clones and fetches. It kept that rate for 500 s, with five pushes timed out, and then fell to 1,930 a second,
so that 112,000 more timed out before they were sent. The slowest clone took 147 s.

## Faults

Faults strike at 1,000 pushes and 5,000 reads a second over 5,000 repositories, and a node returns at half of that load. The first row reports the 2 s after the fault.
The slowest push depends on whether a pack of megabytes falls into that time.

| Row | Fault | p99 of a push, ms | Times the calm p99 | Slowest push, ms |
|---|---|---|---|---|
| `stall` | One disk stalls for 2 s | 11 (16) | 0.9 (1.5) | 72 (89) |
| `slow` | A node has been paused for 80 ms in every 100, for 10 s | 11 (12) | 1.1 (1.2) | 43 (156) |
| `return` | A node returns after seconds, with 5,000 stale repositories. It is current in 2.5 s (2.6). | 12 (12) | 1.2 (1.2) | |
| `return-late` | The same after four minutes, in one run. It is current in 15 s. | 16 | 1.3 | |

## Large and cold repositories

| Row | Measures | Result |
|---|---|---|
| `first-push` | The first push after a restart to a repository of 20,000 commits, and the second | 11 ms (13) and 6.8 ms (6.9) |
| `wide` | Narrow pushes a second from 8 clients, among 12 repositories of 30,000 references and among 120 | 1,890 (1,840) and 1,900 (1,820) |
| `round-trips` | The round trips inside the cluster that a push waits for, warm or just after a restart | 3.2 (3.2) |

## The steady state

Each of these rows ran once, for twelve minutes, at 1,000 pushes and 5,000 reads a second. They ran at the same time on the one disk, with 8 vCPUs for each cluster and 3 for its load.
A third cluster ran `return-late` beside them for the first five minutes, and its node took 37 s to become current. The aged cluster started with cold caches, 4 GB of history on each node, and a memory budget of 512 MB for each process.

| In the last two minutes | `steady`: new repositories | `aged` |
|---|---|---|
| Median push | 9.5 ms | 29 ms |
| p99 of a push | 51 ms | 166 ms |
| p99 of a read | 27 ms | 122 ms |
| Processor time for a push and its five reads | 6.9 ms | 7.4 ms |
| The same in the second minute | 6.8 ms | 7.4 ms |
| Largest node, and gateway (`RssAnon`) | 996 MB, 361 MB | 519 MB, 295 MB |
| Bytes that a replica writes for a byte pushed | 3.0 | 3.5 |
| Requests that failed | None | None, but 5,283 earlier in the run |

![The p99, the processor time and a node's memory in each of the twelve minutes. Processor time stays level, and the aged cluster's p99 reaches the timeout in the fourth minute and then falls.](steady-state.svg)

A push costs no more as the cluster ages, but this load is too much for 8 vCPUs. It keeps them 86% and 93% busy, and the waits above are mostly queues for a processor.
On 16 vCPUs the same load on new repositories has a p99 of about 11 ms in short runs, so allow that many.

## Slow nodes among 48

These are from two runs on ten cores of one machine. It ran 48 nodes on twelve pretended machines, and six gateways, with round trips of about 4.4 ms between them.
The load was `quorate bench fleet --repos 6000 --zipf 0.8 --max-pack 20000 --rate 300`, and no push failed. The table has the p99 of a push to the repositories that a fault touches, over its first 5 to 7 s.

| Fault | p99, ms |
|---|---|
| None, in each run | 36, 105 |
| A machine is paused, three times | 85, 47, 57 |
| A machine is killed | 52 |
| A machine loses 5% of its packets | 86 |
| A machine reaches only the gateways | 54 |
| A zone is cut off | 53 |

The few pushes that are on their way when a node falls silent take 100 to 160 ms. [fleet.md](../docs/fleet.md) has the figures from separate machines.

In the [rows](../docs/bench.md#measuring-on-one-machine) `rejoin` and `rejoin-land`, with three saturated vCPUs of a busy machine for the servers, a replica that returned to a storm was current in 6 s and in 12 to 19 s.
