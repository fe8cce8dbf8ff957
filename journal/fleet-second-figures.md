# The fleet at `7eb7592`

[docs/fleet.md](../docs/fleet.md) has the present figures.

1,100 nodes with 1.8 million repositories take 5,000 pushes and 25,000 reads a second. In one run of 60 s, a push took 21 ms at the median and 56 ms at p99.
[An independent test](#an-independent-test) measured a p99 of 131 to 199 ms. No request failed when a machine died, when a machine turned slow, or when a zone was cut off and returned.
The fleets ran `7eb7592` or a build shortly before it.

## Results

These are single runs. Waits are in milliseconds, and the multiples are of the same quantile of a bare round trip in the same run.
In every run no request failed, and the history checker found no broken promise.

| 5,000 pushes a second | Repositories | Push p50 | Push p99 | Slowest push | Read p99 |
|---|---|---|---|---|---|
| Calm, for 60 s | All | 21 (6.2×) | 56 (4.8×) | 740 | 67 |
| The 10 s after a machine dies without a word | Those on it | 22 (7.2×) | 100 (8.5×) | 198 | 102 |
| A machine has 100 ms added, from the 10th to the 25th second | Those on it | 20 (6.1×) | 63 (5.4×) | 174 | 81 |
| The first 2 s after a zone is cut off | All | 30 | 233 | 851 | 218 |
| The other 18 s of that cut | All | 20 | 50 | 477 | 58 |
| The first 2 s after the zone returns | All | 44 | 523 | 1,019 | 412 |
| The next 8 s | All | 26 | 81 | 644 | 101 |

A bare round trip took 3.1 to 3.3 ms at the median, and 11.7 to 11.8 ms at p99. The largest pushes are 8 MB.
At 7,500 pushes a second nothing failed either, but the network was slower: a push took 41 and 207 ms, and a bare round trip 7.2 and 48 ms.

![The waits of each second, as a machine dies and returns, and a zone is cut off and returns](fleet.svg)

A push is two requests and three round trips inside the cluster, so five of the median's six bare round trips come before any work.

## An independent test

These are single runs of `7eb7592` on another fleet of the same size. Waits are in milliseconds.

| Gateways | Pushes a second | Push p50; p99 | Bare round trip p50; p99 | Requests that failed |
|---|---|---|---|---|
| 12 | 5,000 | 56; 199 | 9.5; 46 | 0 |
| 48 | 5,000 | 26; 131 | 2.8; 22 | 0 |
| 48 | 7,500 | 27; 428 | 3.0; 25 | 0 |
| 48 | 10,000 | 45; the timeout | 4.9; 49 | 2,374, all for the busiest repository, which stopped at about 670 pushes a second |
| 48 | 15,000, spread evenly | 288; the timeout | 33; 1,963 | 25,615 |

When a zone lost power, the p99 was 650 ms for 3 s. When it returned, the p99 was 1,759 ms for 9 s.

## Costs

| In the calm run | Measured |
|---|---|
| Processor time for a push and its five reads: all nodes; all gateways | 14.9 ms; 4.8 ms |
| Messages that they send for it | 39; 31 |
| Every process is killed and started: healthy again in | 9 s |
| `quorate status` | 1.3 s |
| `quorate repo list` of all 1.8 million | 31 s |
| A node's resident memory: the median; the most | 260 MB; 580 MB |

## Method

| Role | Machines | vCPUs each |
|---|---|---|
| Nodes: 20 on each machine, with `GOMAXPROCS=4`, one virtual disk and 32 GB, in three zones | 55 | 8 |
| Gateways, with HTTPS | 12 | 8 |
| Control | 3 | 2 to 4 |
| Load | 8 | 6 |

The machines were AMD EPYC virtual machines on hosts with other tenants, and their speeds differ by up to two times. Their network was
tunnels in user space, which use the machines' own processors, with no further delay between zones. fsync, TLS, tokens and object checks were on.

The 100,000 busiest repositories, which get 80% of the traffic, had [a past](../docs/bench.md#aged-repositories) of up to 100,000 commits and 30,000 references.
The others had two commits. All replicas together took 260 GB. The fleet had taken about eight minutes of this load, and every process was restarted
half a minute before the calm run. Each read is what `git ls-remote` or `git fetch` sends, which is two or three requests.
