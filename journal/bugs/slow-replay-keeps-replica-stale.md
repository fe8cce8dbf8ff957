# A returning replica stayed stale for long while it replayed landings from far behind

State: fixed. Found by the independent test of the core, and reproduced on real processes.

**How it showed.** With memory budgets of 128 MiB and four branches of 17,700 commits, 240 landings from random old bases were sent twice while a node was down.
On its return it was stale for 43 s and 27 s, and logged nothing meanwhile. 3 of 960 pushes got `busy`. The machine's load was over 100 around then.
With default memory, another workload left replicas stale for about 10 s, and no request failed.

**Cause.** A profile puts 85% of the time in `land.Land`. By reading: at 128 MiB a line keeps 8,388 commits, so each far landing read the rest again,
and a replica counted landings, not time, when it chose a snapshot. It is a sibling of [the far landing that holds its branch](far-landing-holds-its-branch.md).

**Fix.** A replica times the entries that have landings. After a second of them, it takes a snapshot if the rest would need over three seconds, and longer than its last snapshot did.
Without that last condition, what is committed during a long snapshot would always call for another. The sibling's fix also keeps a long line for a minute.

The case was run again on four cores of a busy machine, once with each build:

| | The 480 landings | Told `busy` | The returning replica |
|---|---|---|---|
| Before | Stopped after 456 in 303 s | 19 | Was at position 34 of 313 after over 40 s. The whole cluster had been restarted |
| After | 47 s | 0 | Took a snapshot, and was current 1.6 s after its start |

**Wrong guesses.** At first the long lines stayed in the ordinary cache, which has room for two at this budget. The slow first runs of the case were blamed on that, though the script was at fault too: its clients sent their whole history with each landing.

**Tests.** `TestAReplicaThatIsSlowToReplayLandingsTakesASnapshot` and `TestLandingsFromFurtherThanALineKeepsReadItOnceAMinute`.

**Since.** A replica now [redoes a landing without the history](../landing-index.md), so the timing and its test are gone.

**Cost.** A replica takes more snapshots, and does not run the landings in them itself. One entry is still replayed to its end, however long that takes.
