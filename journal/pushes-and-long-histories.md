# Pushes that paid for the history

The times are single runs of the scripts that showed each problem, on a machine with a load of over 100.

## A rebase from far behind

With landing on, a forced push records what it takes off its branch. To learn that, every replica walked by date from both values, and so read each commit between the two bases, twice.
One commit from 40,000 behind took 0.7 s, and from 400,000 it took 19 s.

The API keeps the shape of the history in memory, and can answer in milliseconds. But replicas vote on the answer, and a walk by date lists a few commits too many where dates are wrong.

| Option | Why not |
|---|---|
| Make the same walk over the commit-graph's dates | The file keeps 34 bits of a date, so one odd commit would split the vote between replicas with and without the file |
| Treat a far move as a delete, which reads 256 commits | It would doubt every older commit, and refuse landings that succeed today |
| Always give the exact answer | An amend in an idle repository would first load the whole history |
| **Walk up to 4,096 commits, and beyond that give the exact answer** | Chosen |

An exact answer is the same however it is found, so a replica whose index fails reads the whole history and votes alike. One far move makes all the moves of its push exact,
as they share one graph, and what one had read would otherwise change another's result. Level 12 keeps its walk. The check of a protected branch uses the same index, and needs no level.

From 100,000 behind the update now takes 92 ms, beside 43 from 10 behind. **The cost:** the first such push after a restart loads the commit-graph, and reads the commits that are newer, which can be a quarter of all.
That is more than the old walk took from between 4,096 behind and that quarter.

The first version asked the index about each of a push's first 256 moves. In a rewritten history each loses every commit, so a push of 2,000 branches over 50,000 commits was refused after 16 s.
The index is now left out for a push of more moves than that, and once it has named 131,072 commits. That push takes 10 s, as against 12 to 16 s before there was an index.

## A fork

A push to a fork checks that the fork's own history reaches what the push builds on. A fork that was made just after an import had linked its parent's pack before that had a commit-graph, and read all 100,000 commits: 3.0 to 3.7 s.

The plan was to hand the file to such forks later. But every fork, early or late, also loaded its own copy of the file and read the newer commits again, which a short-lived fork does for its only pushes.
So a fork's history now starts from its parent's, in memory. One history for the whole family would have been less code, but a fork that pushed a million commits would have held the lock and the memory of all its relatives.

The nodes' time for such a push is now 3 ms in an early fork, and was 63 ms in the forks that came first and loaded the parent's history. Stock Git, as for a blame, still has no commit-graph in an early fork.

## A merge of an old commit

[A landing with a merge](bugs/far-merge-holds-its-branch.md) read all the commits since its oldest base, twice or more. Half of those reads asked what reaches what, and now go to the history in memory beyond 4,096 commits, as above.
The other half looked at each commit's `landed-from`, to find a replay that a plain push had brought from another repository.

| Option | Why not |
|---|---|
| Keep the index of summaries for the whole history | A summary takes a comparison of trees, and the landing would still pass 150,000 of them |
| A column of origins in the history in memory | The commit-graph lacks it, so the first landing after each restart would read every commit in its turn |
| **A key for each commit with the header, under the commit that it names** | Chosen. A lookup for each commit of the push replaces the walk |

The index must tell when it is whole. So each merge, and one in 64 other commits, is a *landmark* with a key that vouches for all its ancestors. A landing reads from the tip to the nearest landmarks.
The other parts of the landings' index may have gaps, but a gap under a landmark would change a vote. That took two rules: a landing reads landmarks and keys from one snapshot,
and after a prune the indexer waits until the database has applied the deletion, or it would stop at a landmark that is about to go.

Replicas with and without the index must vote alike. So whatever either way turns up is tested exactly: the tip reaches it, and one of the bases does not. Level 12 keeps its walks by date.
A replica whose index lags defers the landing if it may, and otherwise walks as before.

Only that deferral is a rule of the protocol, and it has scenarios and mutants in the simulator. The rest is inside a replica's run, which the simulator replaces with a toy, so twelve changes of it were tried against the unit tests.
Five survived. Three got tests: the order of several replays, which decides a refusal's text and so the vote; a base with a wrong date; and the sign that the index lags.
The order in which landmarks are written bears only on speed. The wait for a prune's deletion guards a race that no test brings about.

On the monorepo at scale 1, with a load of over 100, such a landing from 150,000 behind took 3.8 s at level 12 and 0.6 s at level 13. From 400,000 behind it took 0.6 s too, and from 10 behind 8 to 60 ms.
By count, most of what is left is the 4,096 commits that each of its walks reads before it asks an index.
