# The slowest push at saturation had waited in the load generator

State: fixed. The aim of 100 ms for that push is missed.

An outside tester found it, with `scripts/targets BINARY saturated` on 16 cores.

**How it showed.** The slowest push took 471 to 1,329 ms, and the figure for 0.7.0 was 192 to 249.

**Cause.** The row had 1,024 clients, and the generator's default of 64 writers for each repository. The busiest repository gets 11% of the pushes,
so clients queued inside the generator for its writers. In six runs of six, all of the 200 slowest pushes were that repository's.
One of 799 ms had spent 34 in its GET and 71 in its POST. It was no regression: we could not repeat the figure for 0.7.0.

**Fix.** The row gives each client a writer. These are alternated runs on an idle machine of 32 cores, in ms, and no push failed:

| Build; writers; seconds | Slowest | p99 | Pushes a second |
|---|---|---|---|
| 0.7.0 with its own generator; 64; 6 | 876; 717; 666 | 826; 601; 607 | 9,312; 11,673; 11,950 |
| 0.7.0; 64; 15 | 1,079; 754; 1,224 | 843; 638; 988 | 9,304; 11,047; 9,362 |
| `654dd2f1`; 64; 15 | 876; 1,259; 901 | 670; 868; 802 | 10,308; 9,638; 9,051 |
| 0.7.0; 1,024; 6 | 747; 606; 874 | 403; 455; 595 | 10,639; 11,937; 11,354 |
| `e50fc8ba`; 1,024; 6 | 452; 429; 536 | 233; 197; 216 | 11,466; 12,110; 11,790 |

**What stands in the way.** With 1,024 pushes in flight at 12,000 a second, the mean wait is 85 ms whatever the servers do. The slowest push
in each of the last three runs had a pack of 2.5 to 8.4 MB. The thirtieth slowest took 274 to 317 ms, in the busiest repository, which the fair queue serves last.

**Cost.** The row's median rises from about 40 ms to 77, as all clients now reach the servers. Compare builds with one version of the script.

**Test.** None: the product did not change.
