# What the fixes of level 10 cost

A plain push costs no more. Past its capacity a cluster serves less than before, and quiet commands wait longer.

`b598997d` and `eb5bbf03` ran in turn, three times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each run was `scripts/targets` for three rows, with `DURATION` 8, or 6 for `past-capacity`.

| Row | Before | After |
|---|---|---|
| `saturated`, pushes a second | 9,923; 10,195; 11,200 | 11,916; 12,322; 10,776 |
| `latency`, p50 in ms | 4.5; 4.5; 4.2 | 4.2; 4.1; 4.2 |
| The same, p99 | 12; 12; 12 | 11; 11; 14 |
| `past-capacity` at 3 times: share of the capacity served | 0.63; 0.73; 0.75 | 0.67; 0.59; 0.68 |
| The same, quiet p99 in ms | 106; 104; 121 | 108; 171; 227 |
| The same, quiet requests that failed | 2; 3; 2 | 1; 9; 6 |
| At 10 times: share served | 0.21; 0.36; 0.38 | 0.20; 0.19; 0.16 |
| The same, quiet p50 in ms | 201; 128; 110 | 810; 786; 1,193 |
| The same, quiet requests that failed | 643; 262; 174 | 193; 184; 147 |

In that row the flood and the quiet commands have one subject. Their longer waits were [a bug, since fixed](bugs/overload-quiet-commands-wait-behind-flood.md). Both builds failed nothing two seconds after each flood.
