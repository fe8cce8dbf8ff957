# What the fixes of level 9 cost a push

No difference showed beyond the noise.

`5331d214` and `cfa68c73` ran in turn, three times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each run was `DURATION=8 scripts/targets` for four rows.
`cfa68c73` has the changes to the protocol, to packs, to quotas and to landing. It lacks later ones, among them cached reads by ordinary system calls, and the API's commits on two replicas.

| Row | Before | After |
|---|---|---|
| `saturated`, pushes a second | 11,978; 9,000; 12,184 | 11,946; 12,128; 9,361 |
| `latency`, p50 in ms | 4.4; 36.7; 3.8 | 4.7; 3.5; 34.5 |
| The same, p99 | 21; 10,000; 15 | 14; 9.5; 10,000 |
| The same, requests that failed | 0; 3,200; 0 | 0; 0; 9,709 |
| The same, processor time for a push in ms | 4.77; 4.36; 4.81 | 4.87; 4.84; 4.79 |
| `failover`, slowest push beside a paused node, in ms | 72; 51; 23 | 23; 20; 19 |
| The same, beside a killed one | 22; 43; 28 | 20; 14; 97 |
| `monorepo-land`, landings a second | 2,433; 3,842; 3,104 | 3,423; 3,500; 3,850 |

In both runs of `latency` that failed requests, the host stole a third of the time, and the cluster was [overloaded](serving-an-overload.md).
