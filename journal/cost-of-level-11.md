# What the fixes of level 11 cost

A plain push costs no more. In an overload far fewer quiet commands fail. At ten times its capacity a cluster serves less of the flood, and is slow to refuse the rest.

`23265a47` and `bbd1f11f` ran in turn, three times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each run was `scripts/targets` for two rows, with `DURATION` 6.

| Row | Before | After |
|---|---|---|
| `saturated`, pushes a second | 8,836; 12,208; 11,838 | 11,564; 12,578; 11,110 |
| `past-capacity` at 3 times: quiet requests that failed | 16; 15; 22 | 3; 0; 0 |
| At 10 times: quiet requests that failed | 225; 191; 192 | 16; 2; 3 |
| The same, quiet p50 in ms | 1,267; 1,028; 931 | 193; 327; 143 |
| The same, share of the capacity served | 0.24; 0.19; 0.16 | 0.16; 0.11; 0.22 |
| The same, p99 of a refusal in ms | 98; 36; 61 | 1,280; 1,759; 903 |

## Against the headline figures of `29f95cc`

That release's README gave the p99 of a push at 3,500 a second (43 ms), and the slowest push of any size when a node is killed (71 ms) or goes silent (129 ms). Later ones gave narrower figures.
`29f95cc` and `bbd1f11f` ran in turn in the same way, each with its own script and generator, and with `DURATION` 8.

| Row | `29f95cc` | `bbd1f11f` |
|---|---|---|
| `peak` with `RATE` 3,500: p99 in ms | 279; the timeout; 39 | The timeout; 22; 68 |
| The same, requests that failed | 0; 66,801; 0 | 58,730; 0; 0 |
| `kill`, slowest push in ms | 127; 138; 125 | 34; 37; 42 |
| `silent`, slowest push in ms | 99; 111; 105 | 56; 33; 34 |
| Seconds that the vCPUs waited for the host, in all three rows | 1; 87; 2 | 74; 1; 15 |

The figures of a failover hold, and are back in the README. That rate is near the capacity of 16 vCPUs, so each build fell behind it in the one run in which the host took much of their time.
