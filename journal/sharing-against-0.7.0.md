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
