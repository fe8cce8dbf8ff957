# Reads of a monorepo that paid for its size

The target is 1.5 times stock Git with its bitmap and commit-graph. The figures are milliseconds for one request to the generated monorepo at scale 1, without a client's work.
The machine had a load of over 100, so trust only large ratios. Each row shows one change by itself.

| Request | Before | After | Stock Git 2.39 |
|---|---|---|---|
| One commit's patch | 366 to 508 | 10 to 17 | 5 to 8 |
| A dry merge from 2,500, 10,000 and 37,000 commits behind | 770; 2,670; 3,870 | 27; 38; 34 | 16; 20; 32 |
| A fetch from 10,000 commits behind | 8,650 to 12,600 | 2,660 to 2,690 | 3,030 to 3,320 |
| An old branch, by a client that is up to date with main | 1,680 to 2,220 | 120 to 220 | 460 to 960 |
| `last_commits` for 100 of 2,500 entries | 35,000, in an earlier run | 3,200 to 3,300 | 20,000, as 100 runs of `git log -1` |
| A folder's archive | 6,400 to 7,100 | 330 to 820 | 2,900 to 3,300 |
| A blame | 2,650 to 6,650 | Not changed | 1,590 to 2,790 |

These are from a quiet 32-core machine, at a tenth of the size and a minute or more after the import. The two builds took turns on the same data, three times each, with [this script](experiments/time-monorepo-reads.py).
Each cell is the range of the three runs' medians, in milliseconds, without each run's first request. All but the merge used a read token.

| Request | `6adb15dc` | Now | An admin's, now |
|---|---|---|---|
| A shallow checkout of a new commit, in processor time | 3,410 to 4,430 | 340 to 380 | |
| The first such checkout | 4,300 to 4,870 | 3,610 to 3,930 | |
| A fetch by a client with commits of its own | 58 to 73 | 7.4 to 9.2 | 2.7 to 3.7 |
| 50 old files | 5.6 to 6.5 | **9.3 to 17.7** | 4.3 to 5.3 |
| An absent id, in the API | 2,650 to 2,850 | 1.1 to 1.9 | |
| The same in a fetch, which then reads the import's entries | | 48 to 50 | 2.7 to 2.9 |
| An old branch | 149 to 182 | 29 to 35 | |
| From 3,000 commits behind | 718 to 1,070 | 164 to 207 | |
| A patch | 40 to 46 | 8.9 to 11 | |
| A dry merge | 157 to 187 | 14 to 18 | |
| `last_commits` | 119 to 207 | 85 to 124 | |

A reader's small fetches there took two to three times an admin's, and old files took longer than before. That was seconds after the nodes started, and was not seen at scale 1 once every replica was warm.
Our guess was that a replica which cannot answer a small read at once stays cold, as the stream that follows goes to another. [It was right](small-reads-without-git.md).

## A patch hashed every index

Git believes its indexes, so after each run the node hashed them all.

| Option | Why not, or why |
|---|---|
| Trust a recent check, or the file's times | It weakens the promise that damage gives no wrong answer |
| A quicker checksum | It is still 30 ms, and grows with the repository |
| Remember a sum for each part of an index, and check the parts that Git used | It was not needed, once we saw the next |
| Make patches in the process | They must be Git's to the byte |
| **Hash the objects that Git has unpacked, as the same index finds them** | Chosen. The node has walked the two trees, so it knows every id that Git can need. A wrong offset gives a wrong hash, a miss makes Git complain, and an entry that no known id explains brings the full check |

That holds only where Git reads no commit. So a merge with one base is given three made-up commits in place of the real ones. Git names a commit in the path of a file that a folder displaces, and the tests found those names changed. They are put back.

## A merge compared all that main had changed

That was the node's own guard against trees with a billion paths, and its search for attributes. It showed only once the benchmark had branches that were really behind.
Git passes over a folder that one side alone has changed, unless it must look for a rename. The node now does the same when no name that both sides changed was added, deleted or replaced.
Such a merge could be made without Git, in 1 or 2 ms. It was not, as Git also mends odd modes and orders in the trees that it writes.

## Fetches from far behind

Comparing trees costs about 0.7 ms a commit here, and was used up to 16,000 commits. The pass over the indexes cost 2.5 to 3 s whatever it sent, mostly in a map of all commits, in reading ids one by one, and in sorting all 5.6 million entries by offset.
It now finds a record by its rank in a bitmap, and sorts only the stretches of the pack that it sends. It takes over at 2,100 commits. A fifth of what is left is hashing the indexes, which stock Git does not do.

A fetch of an old branch walked main down to that branch's base, gave up, and made the whole pass to send a few objects. The history in memory now replaces the haves with the commits at which the two part.

## Last commits, and a wrong guess

`last_commits` traced all of a folder's entries for one page, and compared each at every commit that touched the folder. It now traces the page, and reads a tree only if the commit's filter of changed paths doubts one of those entries.

At first that gained nothing, as our nodes' commit-graphs had no filters. We guessed that Git's memory grows with them, and [ran it several times](experiments/filters-in-several-runs.patch) with `--max-new-filters`.
But it took 234 MB for 1,000 filters, and only 364 MB for 300,000, so that was undone. The likelier cause is that the data was on a tmpfs, where the packs that Git maps count as its memory, and the node then stops it and writes a graph without filters.
That was not confirmed. The figure above is with a graph that stock Git wrote.

## A folder's archive read the whole tree, twice

Git loads the whole tree for its attributes, and the node measured it first. With `--worktree-attributes` Git reads only the files that it is given.
A folder with a `.gitattributes` inside it, or under `export-subst`, still takes the long way.

## What stood in the way

- A patch and a small merge take about twice Git's 5 ms: one process, a folder for it, and two hops.
- A blame is 1.7 to 2 times Git's. It needs the commit-graph, so all the indexes are hashed, and it checks thousands of entries.
