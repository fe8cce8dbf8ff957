# Benchmarks of sharing and overload

## The problem

On 16 cores a push's p99 was about 10 ms by `quorate bench`. Separate generators saw 64 to 268 ms beside one repository's CI, and 0.3 of the capacity served at three times that load.
Ours had no checkouts, forks or large pushes, and kept a connection after a refusal. So it could not judge any cure.

## What 6adb15dc gives

These are from `scripts/targets` on a quiet machine of 32 virtual AMD EPYC processors, with 16 for the servers unless marked. The host stole at most 2.2%. Every history passed its check.
**Each figure is one run of about ten seconds, and no row has three.** "Earlier" is what the separate generators saw, on other days.

| Row | Calm | Troubled | Earlier |
|---|---|---|---|
| `beside-ci`, p99 at 600 jobs/s | 14.1; 9.4 ms | 126; 67 ms. 527 and 573 jobs/s were served, and 58 and 45 failed | 251 to 268 at 500 |
| The same at 260 | 8.6 ms | 37 ms | 64 to 115 |
| `beside-large`, p99 | 9.0 ms | 3,602 ms | 600 |
| `beside-forks`, median commit | 6.4 ms; 10.7 beside one fork | 259 ms, or 24 times | 20 to 140 times |
| `flood` at 1.3 times | Capacity 4,879\*; 4,189 | 0.67\*; 0.80 | 0.7 to 1.0 |
| The same at 3 times | | 0.18\*; 0.23. 30 and 18 quiet commands failed | 0.3 |
| `flood` on 8 cores, at 1.3 and 3 times | 2,510 | 0.80 and 0.47. Nine quiet commands failed | |
| `flood-tls` at 1.3 times | 2,292\*; 2,115 | 0.79\*; 0.60 | |
| The same at 3 times | | 0.70\*; 0.52. 13 and 129 quiet commands failed | 0 to 0.18 |
| `flood-tls` on 8 cores | 1,271 | 0.49 and 0.51. 415 and 373 quiet commands failed | |
| `saturated` | 11,705; 11,432 a second | | 8,160 to 8,490 |
| `large-push` | 6.2 s for 1 GB; 26 ms a megabyte | | 11 s; 45 ms |
| `race`, p99 | 20.8; 21.6 ms | | 44 to 56 |
| `agents`, p99 | 41 ms | | 34 to 55 |

\* Before the generator was made cheaper, and with 16,000 connections where there are now 24,000.

Every fault shows, but not at the same size. The calm rows are all better than earlier, and we did not part the machine from the generator. So judge a change against the old build under one generator, and never against the last column.
The CI is milder than the earlier one, whose mix we do not know. We matched only its 1.9 MB a job. Our twenty large pushes never let up, which may be why they hurt more.

**The generator had time to spare but for the floods.** Beside CI the pushes' processors were 66 to 69% idle, and the jobs' 80 to 91%.

| Flood at 3 times | Idle | Late at p99 | Dropped |
|---|---|---|---|
| Kept connections, at first | 4% | 238 ms | 122,464 |
| Now | 13% | 131 ms | 3,349 of 750,000 |
| Now, with 8 cores for the servers | 46% | 1 ms | 0 |
| TLS, at first | 2% | 299 ms | 292,182 |
| Now | 13% | 189 ms | 241,270 of 380,000 |
| Now, with 8 cores for the servers | 55% | 69 ms | 176,879 of 229,000 |

Five changes went in together, and were not measured apart: pooled read buffers, no TCP keep-alive calls, one check for each certificate, fewer threads, and two more cores. What is left is the kernel's connections and X25519.
Under TLS this server keeps the excess waiting, so the generator's connections fill and it drops work. That shields the server, and is probably why it serves 0.5 and not nothing. A server that refuses promptly frees them.

## Checking 1 GB of checkouts a second

| Option | Why not |
|---|---|
| Run `git` | A shallow clone of this size costs the client far more than the server |
| Drop the packs, or check a sample | One wrong pack among a hundred would pass |
| Keep each pack until it is checked | By calculation, 1,000 slow shallow clones hold 14 GB |

So packs stream into pieces of 64 KiB, of which equal ones are kept once. Each different pack is unpacked once, and only entries with new bytes are inflated. The other options were only reasoned about.

## The busiest repository

Its generator had queued, hung or run out of memory in every fleet run. With a bound on writers it queued. Without one, every push in flight got a branch, so slowness lengthened each listing and its record.

Our first guess at a trigger was wrong: pausing all nodes for 5 s showed nothing, as pushes are then refused before they have a branch. A round trip of 1 s did show it. These are single runs of 25 s at 300 pushes a second to one repository, on a busy machine.

| Writers | Acknowledged a second | Failed | Most memory | Processor seconds |
|---|---|---|---|---|
| Any number | 246 | 7,120 | 5.2 GB | 28 |
| 128, and the rest race for the same branches | 81, until the proxy died | | | |
| 256, and the rest race for 64 others | 163 to 166; the rest lost their races | 0 | 3.9 to 4.0 GB | 16 |

In a heap profile of the last, 460 MB was live. Three quarters was the buffers of requests in flight, which `--connections` bounds, and 40 MB was the history. The rest of the peak is the collector's 400%, which `GOMEMLIMIT` caps.
Recording a listing before its fetch did not lower the peak. The price is that a repository with over 256 pushes in flight loses races, which the floods count as not served. They lost at most 118 in a run. This has not run on a fleet.
