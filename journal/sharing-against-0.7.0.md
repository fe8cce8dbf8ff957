# All the work on sharing together, against 0.7.0

`6adb15dc` and `3cc06954` ran alternately, three times each, on a quiet 32-core machine with 16 cores for the servers. They used one generator and 2,000 repositories, for 7, 5 and 4 s.
The checker passed in every run, and no push failed. Each cell has the three runs in order.

| Row | `6adb15dc` | `3cc06954` |
|---|---|---|
| `beside-ci`: the pushes' calm p99, ms | 14.2, 8.2, 8.8 | 9.4, 7.9, 7.6 |
| Their p99 beside 600 jobs a second | 95, 47, 75 | 17.6, 17.0, 17.0 |
| Times calm | 6.7, 5.7, 8.5 | **1.9, 2.2, 2.2** |
| The jobs' p99, ms; jobs that failed | 5,205, 1,372, 3,674; 27, 9, 22 | 143, 145, 141; none |
| `capacity`, pushes a second with five reads each | 5,203, 5,871, 5,375 | 5,383, 4,757, 4,941 |
| The part that the host stole in those | 2.2%, 0.1%, 1.2% | 0.2%, 2.5%, 1.4% |
| `saturated`, pushes a second | 11,326, 11,441, 11,963 | 11,707, 11,974, 11,843 |

**The capacity's median fell by 8%,** where the aim was a rise of 30%. It follows the stolen time closely, but at equal theft the new build is about 8% lower too, and [three other pairs](one-line.md) gave 4 to 5%.
Saturated pushes did not fall, so the cost is probably on the path of a read. It has not been profiled.

## Further rows

`6adb15dc` and `9e169958` ran alternately in the same way. The checker passed in every run.

| Row | `6adb15dc` | `9e169958` |
|---|---|---|
| `beside-large`: times calm | 20, 72, 49 | **2.3, 1.8, 2.5** |
| Its p99, ms; large pushes that were done | 369, 613, 362; 70, 81, 106 | 26, 24, 21; 43, 44, 47 |
| `beside-forks`: times calm | 30, 27, 26 | **0.90, 0.94, 1.15** |
| `large-push`: a gigabyte, s | 6.1, 6.5, 6.5 | **2.3, 2.0, 2.1** |
| Each megabyte of a smaller one, ms | 27, 32, 27 | 17, 10, 11 |
| `kill`: times calm | 1.6, 1.1, 1.4 | 0.5, 1.3, 1.6 |
| `latency`: p99, ms | 11.1, 10.8, 12.5 | 41.7 with 24% stolen, 8.5, 17.9 |
| `race`: p99, ms | 25.1, 22.3, 21.4 | 23.2, 24.6, 23.4 |
| `return`: current after, s, on a host that stole half | 4.7, 5.0, 11.7 | 11.4, 7.5, 13.3 |
| The same on a quiet host | 3.8, 2.7, 3.1 | 3.2, 3.1, 3.2 |

## After the work on the peak, the gate and failover

`6adb15dc` and `ded82fa3` ran alternately in the same way, for 7, 5 and 6 s. The checker passed in every run, and no push failed. The host stole 16 to 36% in the third pair, and up to 5% in the others.

| Row | `6adb15dc` | `ded82fa3` |
|---|---|---|
| `beside-ci`: the pushes' calm p99, ms | 88, 7.9, 22 | 8.6, 7.2, 10.2 |
| Their p99 beside 600 jobs a second | 125, 57, 644 | 14.5, 14.0, 28.9 |
| Times calm | 1.4, 7.2, 30 | **1.7, 2.0, 2.8** |
| Jobs that failed | 30, 11, 53 | None |
| `capacity` | 5,439, 5,784, 3,462 | 5,291, 5,767, 4,617 |
| The part that the host stole in those | 1.5%, 0.1%, 33% | 5%, 0.6%, 16% |
| `kill`: times calm | 2.0, 1.0, 1.0 | 1.0, 1.3, 1.0 |

The capacity is level with that of `6adb15dc`, and not 1.3 times it. [A profile](capacity.md) found no cause for the fall above, which did not come back.

## The other rows

`6adb15dc` and `2d568ce2` ran alternately, three times each.

| Row | `6adb15dc` | `2d568ce2` |
|---|---|---|
| `saturated`, pushes a second | 10,153, 10,984, 11,614 | 11,442, 12,036, 12,096 |
| `race`: p99, ms | 46.6, 28.3, 22.8 | 19.0, 20.6, 16.4 |
| `latency`: p99, ms | 11.7, 11.1, 10.8 | 14.1, 11.1, 12.6 |
| Its median, ms | 4.0 | 6.1, 4.4, 4.9 |
| `agents`: p99, ms | 60.9, 35.9, 44.3 | 12.6, 13.0, 12.6 |
| `monorepo`, commits a second | 36.4, 39.3, 41.5 | 34.2, 37.7, 35.9 |
| `silent`: times calm | 1.5, 1.9, 1.9 | 1.5, 1.3, 1.1 |
| `flood` on 8 cores: the share served at 1.3 times the capacity | 0.62, 0.70, 0.78 | 0.75, 0.65, 0.67 |
| At 3 times | 0.25, 0.31, 0.37 | 0.66, 0.64, 0.68 |

Two rows were worse. `latency` [changed pace all the time](eager-runners.md#one-limit-was-not-enough), and in `monorepo` [the winners' fetches had become jobs](reads-give-way.md#what-it-cost-the-racing-bots).
