# A returning replica stays stale for long while it replays landings from far behind

State: open. Found by the independent test of the core, and reproduced on real processes.

**How it showed.** With memory budgets of 128 MiB and four branches of 17,700 commits, 240 landings from random old bases were sent twice while a node was down.
On its return it was stale for 43 s and 27 s, and logged nothing meanwhile. 3 of 960 pushes got `busy`. The machine's load was over 100 around then.
With default memory, another workload left replicas stale for about 10 s, and no request failed.

**Cause.** A profile puts 85% of the time in `land.Land`. By reading: at 128 MiB a line keeps 8,388 commits, so each far landing reads the rest again,
and a replica counts landings, not time, when it chooses a snapshot. It is a sibling of [the far landing that holds its branch](bug-far-landing-holds-its-branch.md).

**Tried, and not kept.** Taking a snapshot once replayed landings are slow and many entries are left. It compiled, but had no valid comparison, no test and no run in the simulator.

**Test.** `TestAReplicaThatIsSlowToReplayLandingsTakesASnapshot`, expected to fail. It shows that the choice ignores time, and not why a landing is slow.
