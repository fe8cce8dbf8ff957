# Landing

## The problem

Each replica replays a push to `refs/land/main` on main's tip, and votes on the commit that it gets.
Landings chain, each on the result of the one before, so they cannot run in parallel. For 3,000 a second,
one may take 330 µs, with the check of its pack. A bot's base may be thousands of commits behind.

## Replay

Stock Git is out: starting any process costs milliseconds, and its merges change between versions.

A landing merges three trees by path: the commit's parent's, the commit's and the tip's. Wherever two
of them have the same id, it is done, so it reads only folders that both sides have changed. A file that
both have changed is a conflict, even if they made the same change; a repeated landing is therefore rejected, not applied
twice. A new tree is made as a delta to the tip's and stored in that form.

The committer is the pusher, at the push's time, and every other header is kept. The tests require the
same commit ids as `git rebase` gives with rename detection off.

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

The same line gives the `.have` ancestors, each a quarter farther back than the last. A client then resends at
most about a quarter as many commits as it is behind.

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
