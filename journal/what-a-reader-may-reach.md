# What a reader may reach, from the indexes

A reader is given a file by its id only if a visible reference reaches it. When a short search failed, a node had Git list every object with `--use-bitmap-index`, though nodes had stopped keeping bitmaps.
On the monorepo that walk took 155 s and was given 60, so a blobless checkout of an old tag took minutes or failed, and an absent id took a minute.

The times are single runs at a tenth of the monorepo's size, on a machine with a load of over 100. Git's own walk of that repository took 2.6 to 2.8 s.

| Change | Case | Before | After |
|---|---|---|---|
| The node lists the objects from the reachability indexes, as it does for a clone | An absent id in the API | 9 s, in an earlier run | 0.46 to 0.50 s |
| | The same in a fetch, which asks each of three replicas in turn | 12 s, in an earlier run | 1.9 s |
| The search first reads the trees of the client's shallow commits | A shallow, blobless checkout from 10,000 commits back, seconds after the import | 10.9 s, with the first change alone | 1.8 s |

**A wrong guess:** that the first change would cure the checkout. The indexes were written 12 s after the import, and without them the node's walk is four times as slow as Git's.
What remains of that checkout is probably the reading of 65,000 commits before there is a commit-graph. It was not profiled.

## What stands in the way

An absent id still costs a pass over all the indexes, each time, since a stored object that is hidden must take as long to refuse. An admin's fetch is refused in milliseconds, so the aim of twice that is far off.

The indexes list what each commit adds. Turned round, that gives the commits which add each object, in 12 bytes an object. An object is reached exactly if one of those commits is, which the history in memory says at once.
Such a table depends on no reference and no reader, so it could be kept, and its time would tell nothing. It would replace both the listing and the single holder that is now kept for each object. It has not been built.
