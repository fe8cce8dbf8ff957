# The figures of 0.8.0

These are the runs behind [performance.md](../docs/performance.md), by `scripts/figures` on a 32-vCPU AMD EPYC machine. 0.8.0 is `20242534`, 0.7.0 is `6adb15dc`, and the first version is `63bf79a`.
All ran under the generator of `20242534`, which dropped nothing. The checker passed in every run, and nothing failed unless a cell says so. Brackets have the stolen percentage, which the rows with faults do not report.

## Three alternated runs

| Row | `6adb15dc` | `20242534` |
|---|---|---|
| `kill`: p99, ms; times calm | 14.8, 11.8, 26.7; 0.84, 1.16, 0.42 | 24.1, 13.7, 10.7; 0.98, 0.95, 1.26 |
| Its slowest push | 88, 28, 43 | 50, 27, 23 |
| `silent`: p99; times calm | 17.6, 11.7, 13.3; 1.58, 0.61, 1.71 | 11.6, 13.0, 13.8; 0.83, 1.15, 1.40 |
| Its slowest push | 37, 25, 132 | 32, 24, 65 |
| `beside-ci`: calm p99 | 9.4, 10.1, 15.4 | 12.9, 7.8, 8.2 |
| p99 beside it | 98 (0.7), 105 (13), 122 (20) | 31.6 (29), 17.0 (2.4), 15.9 (0.3) |
| Times calm | 10.5, 10.5, 7.9 | 2.45, 2.17, 1.95 |
| Jobs a second; their p99; failed | 536, 547, 537; 5,692, 3,260, 3,861; 25, 21, 24 | 600; 191, 141, 135; none |
| `flood`: the capacity; calm quiet p99 | 3,146, 2,543, 2,374; 7.4, 11.1, 9.7 | 2,747, 3,139, 3,275; 8.6, 6.3, 7.3 |
| At 1.3 times: pushes | 0.62 (0.7), 0.66 (13), 0.59 (30) | 0.88 (0.1), 0.62 (10), 0.67 (0.3) |
| Reads; quiet p99 | 0.54, 0.60, 0.53; 88, 107, 111 | 0.81, 0.49, 0.55; 58.5, 47.0, 53.0 |
| At 3 times: pushes | 0.31 (0.3), 0.33 (15), 0.05 (45) | 0.69 (8), 0.68 (1.7), 0.60 (5) |
| Reads; quiet p99 | 0.16, 0.17, 0.03; 127, 276, 4,439 with 3 failed | 0.33, 0.31, 0.25; 47.5, 50.9, 55.7 |
| `capacity` | 5,495 (0.3), 5,130 (4.5), 3,563 (33) | 4,897 (10), 5,726 (0.3), 5,657 (0.3) |
| Processor ms | 2.65, 2.70, 3.19 | 2.78, 2.55, 2.57 |
| `saturated` | 11,756 (0.5), 10,204 (20), 12,686 (0.1) | 11,943 (0.3), 12,226 (0.2), 12,569 (0.1) |
| `race`: p99 | 23.4 (0), 41.3 (34), 20.6 (0) | 21.6 (0.4), 17.6 (0), 15.1 (0) |
| `latency`: median | 4.45 (5), 7.46 (26), 3.17 (0.1) | 3.91 (0.8), 4.40 (11), 3.99 (0.6) |
| p99; processor ms | 13.2, 21.2, 8.75; 4.80, 4.58, 4.71 | 9.67, 12.4, 9.96; 5.10, 5.11, 5.15 |
| `agents`: p99 | 58.5 (1.1), 44.7 (1.1), 41.7 (0.1) | 14.4 (1.0), 18.6 (2.5), 12.3 (0.4) |
| Its pushes a second | 1,279, 1,278, 1,365 | 1,744, 1,757, 1,748 |
| `return`: current after, s | | 3.64, 4.31, 3.88 |
| p99; times calm | | 11.9, 17.9, 16.1; 1.49, 1.87, 1.64 |

The host stole more from `6adb15dc`, so the medians flatter the new build. The old build's cleanest runs of `saturated` and `latency` beat all of the new one's.
The share of 0.88 is over a capacity that was measured low.

## The other rows

Those runs took half an hour. So the rest ran without `6adb15dc`, and most ran once. The host stole at most 2.2%. `refill` was not run.

| Row | `20242534` |
|---|---|
| `monorepo` | 33.1, 43.1, 42.3 commits a second. The engineers' p99 was 52.5, 26.1, 29.2 ms. 469, 398 and 402 bots never landed |
| `large-push` | 1.98, 2.02, 2.01 s; 10.5, 10.6, 10.9 ms a megabyte |
| `beside-large` | p99 15.4 ms, 1.89 times calm. The slowest took 654 ms. 40 large pushes, of 5.15 s at the median |
| `beside-forks` | 1.17: commits took 7.1 ms calm, 12.0 beside one fork and 14.0 beside 150 |
| `beside-ci-kill` | p99 14.2 ms, 1.35 times calm. The jobs' p99 was 112 ms |
| `flood-tls` | 0.77 of 1,291, in pushes and in reads. Quiet p99 77.3 ms, 7.8 times calm |
| `flood-kill` | 0.64 of 3,503, and 0.28 in reads. Quiet p99 55.1 ms, 6.5 times calm |
| `stall`; `slow` | p99 10.1 ms, 1.18 times calm; 10.6 ms, 0.96 |
| `roll` | p99 16.4 ms, 2.35 times calm, over 4 restarts |
| `landings` | 3,642 a second, p99 260 ms, 8% merged. The fetches' p99 was 2,791 ms |
| `saturated`, beside stock Git | 12,617 against 873 |
| `race`, beside stock Git | p99 16.9 ms against 512 |
| `round-trips`, of `c4a7e903` or just after, on a busy machine | 3.14 warm, and 3.15 after a restart |

`63bf79a` took 8,793 pushes a second in `saturated`. In `latency` its median was 6.49 ms and its p99 21.2.
