# A long storm of landings outruns the fetches, and slows to under half

State: open.

**Found by** the benchmark, and suspected again by the independent test of the core, on a machine too busy to judge.

**How it shows.** One run of `4075ac0` for 12 minutes, on a quiet 32-vCPU AMD EPYC virtual machine. Three nodes and two gateways had 16 vCPUs, with `scrub_every = "30s"`.
The cluster was new, and no fault was made. How many rounds the scrub finished was not recorded.

```sh
quorate bench monorepo --land --clone --reads 0 --max-pack 2048 --seed 1 --duration 720s --every 60s
```

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Landings a second | 3,738 | 3,689 | 3,362 | 3,375 | 2,120 | 2,245 | 2,160 | 2,578 | 2,012 | 1,669 | 1,671 | 1,419 |
| Median landing, ms | 184 | 189 | 203 | 197 | 93 | 63 | 58 | 53 | 62 | 88 | 85 | 87 |
| Fetches a second | 6.2 | 7.0 | 6.3 | 6.0 | 0.9 | 0.6 | 0.5 | 0.9 | 0.5 | 0.6 | 0.4 | 0.3 |
| Fetches timed out | 0 | 0 | 0 | 0 | 17 | 18 | 18 | 18 | 18 | 15 | 18 | 18 |

Nothing landed from second 268 to 279, nor in many single seconds later. In the fifth minute 2,383 landings were refused, as their base was over 50,000 commits behind. No other push failed.
1,810,992 commits landed, and the checker found no broken promise. The replicas were at one position in each minute's sample, and the cluster ended healthy. The slowest clone took 236 s.

**Cause,** not isolated. After the fifth minute no landing took over 430 ms, so the way of a push did not stall. A bot waits until its clone has fetched its last change.
Eighteen timeouts of 10 s a minute fit three of the four clones never finishing a fetch again: each try is given up, and the next is from further behind.
A fetch beyond the budget of `View.WriteRest` goes to stock Git, which is quick only for what a bitmap covers.

**Not done.** No fix was tried, as it needs faster fetches from far behind. No test shows it: it takes minutes at thousands of landings a second.
The slowdown that the test of the core saw at 30 landings a second, on aged data with faults, was not run again.
