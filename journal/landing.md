# Landing

## The problem

Each replica replays a push to `refs/land/main` on main's tip, and votes on the commit that it gets.
Landings chain, each on the result of the one before, so they cannot run in parallel. For 3,000 a second,
one may take 330 µs, with the check of its pack. A bot's base may be thousands of commits behind.

## Replay

Stock Git is out: starting any process costs milliseconds, and its merges change between versions.

A landing merges three trees by path: the commit's parent's, the commit's and the tip's. Wherever two
of them have the same id, it is done, so it reads only folders that both sides have changed. A new tree is made as a delta to the tip's and stored in that form.

## The first rule was too strict, and not safe

At first a file that both sides had changed was a conflict, and we took that for the cautious choice. It refused what `git pull --rebase && git push` takes every
day: another hunk of the same file, and a second commit on top of one's own landed one. No team could switch to that without changing how it works. It was not even
safe. A commit that had been landed and reverted, or forced off the branch, came back with the next landing that built on it, because its paths looked untouched.

The rule is now that a landing gives the tree of that rebase, or a refusal. Three things were needed for it:

| Need | Chosen | Not chosen |
|---|---|---|
| Merge lines alike on every replica | Our own diff and merge (`git/diff`), under version 2 of the rules | Stock Git, whose results change between versions and whose start takes milliseconds |
| Know what has landed | A `landed-from` header in each replayed commit, and Git's patch ids | A table of landings, which a prune, a snapshot or a backup could lose or make differ between replicas |
| Know what was forced off | The last 1,024 such commits of a branch, in the voted state | The client's reflog, which Git uses and a server does not have |

Where Git would follow a rename, a landing refuses. Two tests hold it to `git rebase`. One plays seeded teams that commit, revert, copy and land. The other draws topics and reverts from a real history:

```sh
go test ./internal/git/land -run RealHistory -v -timeout 1h -history PATH_TO_GIT.GIT -draws 600
```

On Git's own history, up to `1a3e64c6c4`, 477 draws gave the same tree, both refused 103, and none gave another tree. Git alone took 19. Each of those was a topic that
contained a merge, which lands only with `landing_merge_commits`.

## Finding the base

The commits to replay are those that the tip does not reach, and the answer must be exact even when dates
are wrong. Measured with a root tree of 1,000 folders and a base about 3,000 commits behind, as the best
of three runs of 100 on a shared machine:

| How | A landing |
|---|---|
| Walk back from the tip each time | 5,700 µs |
| Remember the branch's first-parent line | 135 to 160 µs |
| The same, with no cache of inflated objects | 600 µs |

Generation numbers would also make the walk short, but they need the whole history to be read once and
then stored. The line (`graph.Line`) needs nothing stored: it holds up to 65,536 ids, grows by one with each
landing, and is read backwards only as far as some base requires. It follows from commit ids alone, so a
forced push cannot make it wrong, and a replica with an empty cache gives the same result.

The line counts merges. If none came after the base, nothing else can have brought in the push's commits.
Otherwise each commit that was already stored needs `graph.Reaches`, which walks from both ends and stops
when all that is left lies below the commit in question. Dates choose the order of that walk, never its answer.

## Keeping up, with honest bots

The benchmark's landing bots once took their base from its checker, which fetched only commits, and no two of them ever changed one file. Now they build on clones that fetch
whole packs, a tenth of their commits merge lines, and `git clone` runs beside them. That gave 2,200 landings a second on eight cores of a busy machine, and showed two bottlenecks.

**The chain.** A profile put about 200 µs of each landing in the part that must go one after another.

| Step | Share | Change |
|---|---|---|
| Checking the pushed pack | 46% | Done ahead on other processors, against the published objects alone. It is done again in turn if that fails, or if an earlier push of the chain brings one of its objects |
| Hashing the commit's paths, to find copies of it | 7%, and more once the caches are cold | Done ahead too |
| Looking for each new tree in every pack | It grows with the number of packs | An object that refers to a new one must be new, so it is not looked for |
| Looking for each object again when the entry is published | After the chain, but before the next | Only in the packs that have changed since the check |

That left about 100 µs in turn. Inflating packs ahead, which we had tried first, moved only the smaller half of the check.

**The followers.** A faster chain at first made the run worse. A fetch of more than 5,000 commits went to stock Git, which had to wait for the newest objects to be repacked.
So a clone that fell two seconds behind took over ten to catch up, and so timed out again and again. Commits that no bitmap covers no longer count
against that limit. The in-process fetch also looked each object up four times, and now does so once or twice.

With the servers on 13 cores and a second cluster under load on the machine's other half, 30 s then gave 2,620 landings a second, and the same with round trips of 2 ms.

On separate machines with 2 ms between them, 60 s gave 3,750 a second, with no clone beside it. That run does not count: the checker's fetches timed out after 20 s,
so it could not confirm the later landings, and reported them as missing.

**Ten minutes do not hold yet.** On the shared machine the row `monorepo-land-long` made 2,740 a second for 100 s and 2,210 for the next 100. Then the followers' fetches began to pass the
generator's 10 s timeout. A bot does not write a file again until it has fetched its last change to it, so the bots ran out of files, and nothing landed for over three minutes.
The run recovered by itself, averaged 1,135 a second over 685,557 commits, and broke no promise. We have no profile of it. There are three suspects. The first is since mended, and the ten minutes have not been run again: the checker follows main with `--filter=tree:0`, and each
such fetch went to stock Git, and so had the newest objects repacked. A fetch of over 250,000 objects still
goes to stock Git, and first waits for any merge of packs in progress. And followers take their turns in the same queue as the clones, of which the slowest took 160 s.

## Searching the indexes

With those stalls gone, three minutes gave 2,370 landings a second, and 44% of the nodes' time went to finding objects. Each landing brings about
nine objects, so a thin pack fills in five seconds, and a replica waits up to two minutes for its turn to complete them. Each pushed object is looked for in all of them.

| Cause | Change |
|---|---|
| A full thin pack kept up to six indexes, each with its own filter | The fold that fills it merges them into one |
| A pack of over a million objects had no filter, so each miss read its index: 13% of a node | Packs of up to eight million get one, made in the background |
| Completing the oldest thin pack looked for each of its objects in all the newer ones first | It looks in that pack first, whose index it holds in memory |

We ran two alternating pairs of 48 s at 3,300 due a second, with the servers on 12 cores of a busy machine, and profiled each node near the end:

| | Before | After |
|---|---|---|
| Share of the nodes' time in `Source.locate` | 38%, 39% | 28%, 31% |
| The nodes' processor time for a landing | 2.41, 2.34 ms | 2.24, 2.26 ms |
| Landings a second | 3,112, 3,126 | 3,069, 3,220 |
| Bytes written for a byte pushed | 9.0, 9.3 | 10.7, 10.0 |

The rate did not change beyond the noise, and the merged index is written once more. Runs this short have few thin packs and hardly any large pack, so they do not show
whether ten minutes now hold. A search still costs one probe for each full thin pack. One filter for all of them would end that.

The profiles showed one more waste. A clone by stock Git first has every thin pack completed, and then gets temporary copies of those that filled meanwhile, though it needs
hardly any of their objects. That took three quarters of a core on the serving node. The copies now use the faster search too, which we have not timed, but they are still made.

## What is left

`BenchmarkLanding` chains runs of 500 landings, each adding a file:

| Folders in the root tree | A landing, with its check | So at most |
|---|---|---|
| 100 | 75 µs | 13,000 a second |
| 1,000 | 170 µs | 5,900 |
| 5,000 | 540 µs | 1,800 |

The cost follows the width of the trees on the changed path. Each is copied and hashed twice, once as pushed
and once as landed. Checking the order of the pushed tree's entries was a quarter of the time until we
skipped it for a tree with the same names as its base, which took 1,000 folders from 220 µs to 170.
A directory of 5,000 entries on every changed path misses the aim of 3,000 a second.

Landings in a run share one index of their objects. Asking each earlier landing in turn would make the
cost of a run grow as the square of its length.

At `bbeb66f`, alone on a quiet machine, the same row held 3,300 a second for 500 s, and then fell to 1,930 as a node's processor time for a landing rose from 3.1 to 5.2 ms. We have no profile of that either.

## A base that is thousands of merges behind

On Git's history, a landing from 5,000 first parents behind was told `no quorum`. To learn what each merge brought, it walks back to where that topic began, so it read each commit about sixty times.
Keeping the commits' headers for one landing changes no result. These are single runs in one process on a busy machine, with an empty cache:

| Behind | Lookups before | After | Seconds before | After |
|---|---|---|---|---|
| 1,000 | 215,000 | 37,000 | 2.3 | 1.1 |
| 5,000 | 1,205,000 | 154,000 | 9.8 | 5.0 |
| 20,000 | 5,483,000 | 460,000 | 45 | 17 |

Two fifths of what is left hashes each commit's paths. No speed-up could bound the walk, and a longer deadline would delay every true `no quorum`. So a replica now says that it is still running when it is asked again,
and the coordinator waits. It says so only if an object has been looked up since, as a run that hangs on its disk must still time out.
