# What the fixes of level 12 cost

Pushes and landings a second, and the p99 of a push, are within the spread of the release's own runs. The slowest push at 2,000 a second was slower in all three pairs, and the cause was not looked for.

`bbd1f11f` and `84c6820d` ran in turn, three times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each run was `scripts/targets` for three rows, with `DURATION` 6, or 8 for landings. No request failed.

| Row | Before | After |
|---|---|---|
| `saturated`, pushes a second | 9,210; 11,613; 12,230 | 11,110; 11,043; 12,708 |
| `latency`, p50 in ms | 4.1; 3.9; 4.5 | 4.5; 4.2; 4.5 |
| The same, p99 | 14; 11; 17 | 14; 14; 14 |
| The same, the slowest | 43; 36; 67 | 130; 296; 106 |
| `monorepo-land`, landings a second | 2,939; 3,595; 3,490 | 3,550; 3,322; 3,325 |
| The same, p99 in ms | 802; 282; 358 | 302; 327; 341 |
| Seconds that the vCPUs waited for the host | 4; 2; 5 | 14; 10; 3 |
