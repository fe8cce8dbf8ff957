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

## The second design: counts, and a table of who adds what

That left two costs that followed the repository. An absent id took a pass over all the indexes, each time, since a stored object that is hidden must take as long to refuse.
And a have that no reference reaches, which any client with a commit of its own sends, took a look at all 530,000 references: 0.7 s for each round of an everyday fetch.

Both questions are now answered from tables that depend on no id that was asked for. So the time tells nothing, and the store is not consulted until the id is known to be reached.

| Question | Option | Why not, or why |
|---|---|---|
| Which commits do the visible references reach? | List them again whenever one has moved | In a busy repository that is every time |
| | A set that only grows, with an exact check of what it has | A commit that was deleted lately would take longer to refuse than an absent one |
| | **Count each commit's references and reached children, and follow the log** | Chosen. It is exact, and costs the commits that come and go. It runs backwards too, for a question that began earlier. The digest checks that the log explains the change, and otherwise all are listed again |
| Which commits have this tree or blob? | One holder for each object, and a listing if that is lost | This was the first design. A miss proves nothing |
| | A table for each pack, by places in its index | It takes a third of the memory. But each merge of packs voids it, small packs need another, and a lookup believes the index |
| | **The pairs of a keyed hash of the id and a commit that adds it** | Chosen. It takes 12 bytes an object, is filled from the indexes or from trees, and a fork uses its origin's for the commits that they share |

The table is bounded at a tenth of the budget, which is 17 million objects by default. A larger repository lists its objects for each miss, as all did before.

These are milliseconds for one request at scale 1, without a client's work, on a machine with a load of over 100. The tables were warm. Stock Git 2.39 had a bitmap and a commit-graph.

| Request with a read token | `6adb15dc` | Now | An admin's | Stock Git |
|---|---|---|---|---|
| A fetch by a client with three commits of its own | 690 | 1.6 to 2.4 | 2.6 to 4.0 | 1,100 to 2,000 |
| 50 files from 315,000 commits back | Failed, in an earlier run | 4.6 to 9.4 | 3.4 to 6.3 | 340 to 390 |
| A fetch of an absent id | 12,000 at a tenth of the size | 3.3 to 5.8 | 2.8 to 5.0 | 2.4 to 3.5 |
| The same in the API | 63,000, in an earlier run | 1.2 to 1.7 | | |

In a fork, and with `refs/pull/` hidden, the warm times were the same within the noise. The figures for this build were taken with it hidden.

**What the profiles showed next:**

- The gateway tries to spare the nodes the check, by looking for the ids among the references that it has listed. For 50 files that took 50 ms. It now does so only for a small repository, or for HEAD.
- A refusal looks for values that were replaced in the last ten minutes. It halved the whole log to find those, and each entry of an import takes 15 ms to read. It now searches back from the newest.
- A refused fetch asked the three replicas in turn, and each scanned its references for the id, but only if it did not store it. That was a leak of its own. The other two are now asked at once, and the counts answer.
- Once a refusal took a millisecond, the API's lookup of the id was a visible part of it. It now comes after the check.
- The checkout just after an import still read 65,000 commits, to number its shallow one. Until there is a commit-graph, a shallow commit that a reference holds is read without the history.

## What stands in the way

- **The first question pays for the tables,** on each replica: about 1.3 s for the commit-graph and the references, and 2.6 s more for the files. They last half an hour after their last use. A stored table would cure that.
  So would a scan of the indexes for only the ids that are asked, at about 0.15 s by estimate.
- For ten minutes after an import, a refused fetch reads the import's entries, which took 0.7 s at scale 1.
