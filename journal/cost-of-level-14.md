# What the fixes of level 14 cost

Pushes a second, the p99 of a push, the answer to 300 racers and a push of 1 GB are within the spread of the release's own runs. The slowest push at 2,000 a second was slower in two of three pairs, and the cause was not looked for.

`32f0088c` and `84953a87` ran in turn, three times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Each run was `scripts/targets` for four rows, with `DURATION` 6. No request failed.
The later build has the rule for [late writes](late-writes.md), the memory that is charged at the entrance, and the counting of commands. They were not timed one by one.

| Row | Before | After |
|---|---|---|
| `saturated`, pushes a second | 9,576; 11,717; 13,328 | 11,677; 12,104; 12,094 |
| The same, processor time for a push in ms | 1.55; 1.25; 1.12 | 1.26; 1.23; 1.24 |
| `latency`, p99 in ms | 14.0; 10.9; 11.9 | 11.0; 10.7; 14.7 |
| The same, the slowest | 50; 36; 56 | 182; 54; 142 |
| `race`, p99 in ms | 18.8; 17.0; 19.4 | 19.8; 18.1; 18.1 |
| `large-push`, seconds for 1 GB | 2.28; 2.05; 1.97 | 1.96; 2.01; 2.00 |
| Seconds that the vCPUs waited for the host | 17; 8; 1 | 1; 2; 2 |

In the pair with the least stolen time, the later build took 9% fewer saturated pushes. Three runs cannot tell that from noise.

An earlier set of runs, of `abbefaac`, is of no use: the host stole up to 68% of the processors. In that worst run the later build failed 59,105 requests at 2,000 pushes a second.

The p99 beside CI, and the share that is served in an overload, have not been timed.
