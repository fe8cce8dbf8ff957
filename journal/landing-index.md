# A landing costs what it changes

## The problem

A landing from 40,000 commits behind took 16 s in its branch's turn. The merge itself does not care about the distance. But to leave out what the branch already has,
a landing compares its commits with a summary of each that came since its base: a hash of the changed paths, the `landed-from` header, and what each merge brought. Those came from the trees, and were kept only in memory.

## The index

| Option | Why not, or why |
|---|---|
| The filters of Git's commit-graph | It is rewritten only when a quarter of the objects are new, so it lacks the very commits in question. It has no `landed-from` and no merged sets either |
| No index, and follow only the landing's own paths | That still reads 40,000 commits and their root trees. The commits alone took 0.47 s |
| A row for each commit, written with its entry | An import would wait for it, and snapshots, forks and backups would have to carry it |
| **Segments that follow from commit ids** | **Chosen.** Only this one was built |

One commit in 64, by its id, is a boundary. A segment has the summaries from one boundary down to the next, under the boundary's id. So no forced push makes it wrong, branches share it, each replica makes its own,
and an older build ignores it. A background task adds segments after each fold or new pack. It copies summaries from the line in memory where it can, which in a storm took 0.3% of the nodes' time.
If two commits of a segment change the same paths, it has their patches' hashes too, so a file that every commit changes costs no more.

Single runs on a busy machine, on the repository with 501,000 files unless a tenth is named:

| From 40,000 behind | `c4598b86` | Now |
|---|---|---|
| At a tenth of the size, first landing | 4.7 s | 42, 74 ms, after a restart of all nodes |
| First landing after a restart of all nodes | 16 s at `29f95cc` | 64, 76 ms |
| The next one | | 10 ms |
| With no index yet | | 14.5 s. Beside it 164 near landings all landed: median 6 ms, slowest 471 and 42 ms |

A first version indexed every repository of 20,000 objects. That took 17% of the nodes' time after an aged fleet's start, and 23% in a drain. Without landing the limit is now 400,000.

8,798 landings on random histories, by versions 5 to 7 of the rules, gave the same outcomes as `c4598b86`, with the index, with a warm line and with neither. With wrong dates both builds had [a bug](bugs/wrong-dates-split-a-landings-vote.md).

## Waiting outside the turn

A replica that lacks the summaries of over 512 commits abstains, and names the landing. If that leaves no majority, the coordinator takes the landing out of its queues, and tries it alone every 200 ms.
After two minutes it is run without the index. [The bug's record](bugs/far-landing-holds-its-branch.md) says how that differs from an earlier attempt.

## Redoing a landing

An outcome's rows say which commits stayed. So a replica that missed the vote merges just those, and compares the tip. If that differs, it decides the landing itself as before, and is outvoted.
It also extends its line. Otherwise its index would always trail a storm by a second, and it would never vote again.

## Landings a second

Three alternate runs of `monorepo-land` for 12 s on a quiet machine, with the nodes profiled for 5 s of each:

| | `29f95cc` | This build |
|---|---|---|
| With the index | 2,496, 3,378, 3,432 | 2,844, 2,139, 2,958 |
| With the changes below | 2,688, 3,243, 3,435 | 3,534, 3,823, 3,642 |

| Cause | Three nodes' seconds in 5 s | Change | After |
|---|---|---|---|
| Each landing looked up its row in the database, in turn. Rows came after `29f95cc` | 0.35 to 0.76, of about 9.5 in turn | Looked up ahead | 0.03 to 0.05 |
| A fetch of over 5,000 commits paid for the whole repository. That too came after `29f95cc` | 10, in the run of 2,139 | The limit follows that cost, up to 25,000 | 1.3 to 2.0, with the clones |
| Each landing scanned all summaries since its base, so slow fetches slowed the landings | 2.0 to 5.2, and 1.9 to 3.0 at `29f95cc` | The line knows where it last saw each hash | 0.16 to 0.21 |
| Seeking in a folder parsed every entry | | Strides | `BenchmarkLanding` with 1,000 folders: from 127-134 to 103-121 µs |

They were timed only together. A chain is now bounded by 4 MiB and half a second, and not by 256 pushes. That was not timed over a long round trip, where it should matter.

The faster storm leaves the bots' clones further behind. Their fetches' p99 was 4.5 to 7.6 s, against 2.0 to 4.5 s, and so only 5 to 6% of the landings merged lines, against 6 to 9%.
A cold fetch takes about 230 µs for each commit, mostly in reads of pack indexes, so one clone cannot follow much over 4,000 landings a second. That is the next limit.

## On the large monorepo

Each is one run, at scale 1.

| Run | Result |
|---|---|
| `bench contend --scale 1 --reads 0` for 6 s, with three nodes on 16 cores of a quiet machine | 8,111 pushes a second, p99 135 ms, none failed |
| 2,200 landings a second for 75 s, on that cluster | No figure. Its set-up was longer than we had allowed for, and our time limit ended it |
| 1,000 a second for 180 s, on a single node of a busy machine | 997 a second. 862 failed in the first 40 s, while control stalled too, probably on the shared disk |
| 2,000 a second for 600 s, on that node | 1,908, 2,075 and 2,060 in the first three minutes, with a median wait of 2.5 s and 10 failed. Then other work filled the machine's disk, and all failed, the checker's final read included |

So ten minutes are not shown. In the last run the node took 1.21, 1.10 and 1.32 ms for a landing, but its packs piled up: 33, of which 8 had a reachability index.
A merge first indexes every pack on one thread, at about 150 µs for each landing, and gives way to pushes. That is the first suspect if the rate decays.

## Wrong guesses

- The scan of summaries looked like 10 µs, and was left alone until the quiet machine showed 55 to 160. On the busy one the storm is too slow for any base to fall far behind.
- A replica's replay was expected to get much cheaper without the history. Checking the packs is two thirds of it, and stays.
