# Small reads that paid for Git, or for a cold replica

[The last page](reads-of-a-monorepo.md) left a regression in a reader's small fetches, and patches, merges and blames at twice Git's time.
These are milliseconds on a quiet 32-core machine, on the generated monorepo at a tenth of its size, straight after the nodes started. Each cell is the range of three runs' medians, by [this script](experiments/time-monorepo-reads.py).
"Before" is the same build without this page's changes. Each row meets only one of them.

| Request with a read token | `6adb15dc` | Before | After | An admin's | Stock Git |
|---|---|---|---|---|---|
| A fetch by a client with commits of its own | 45 to 69 | 4.4 to 8.3 | 1.5 to 2.5 | 1.7 to 2.2 | 26 to 33 |
| 50 old files | 3.6 to 10.3 | 7.1 to 11.3 | 4.0, 4.8 and 10.0 | 4.2 to 4.3 | 33 to 34 |
| A patch | 34 to 42 | 8.9 to 11.3 | 1.6 to 1.9 | 1.7 to 1.9 | 3.1 to 4.9 |
| A dry merge, two sets of 15 in each run | 138 to 152 | 15 to 20 | 2.4 to 3.4, and once 16.3 | | 5.3 to 5.9 |
| A blame, two sets of five | 225 to 306 | 234 to 309 | 171 to 279 | | 93 to 131 |

## One replica stayed cold

The guess was right. A small read goes to any replica along with the quorum read. If its tables are empty it gives up after 600 objects, and the gateway repeats the read on a stream, to the replica that answered first.
That is mostly the other one, which then has its tables and never gives up. So nothing ever filled the first one's.

| Option | Why not, or why |
|---|---|
| Send the stream to the replica that gave up | After one node's restart a third of the readers would wait seconds for it, beside two warm ones |
| Fill the tables at every failure | A repository that is read once would pay twice |
| **Resume every second failed search in the background, one at a time** | Chosen. No reader waits for it |

The 25 fetches of old files take less time than that search, which is our explanation of the run with 10.0 ms. It was not profiled.

## Patches and merges in the node

The last page ruled these out, as they must be Git's to the byte. But a process and two hops already take 1.5 times Git's time, so nothing else could meet the target.
The node now makes the easy ones, and gives up wherever Git would do anything more.

- **A patch** is Myers's algorithm with Git's choices: the lines that it sets aside first, the order of the diagonals, and its scores for indentation. It gives up at 256 rounds, where Git starts to guess, and at a `diff` attribute, a binary file, a possible rename or a name that Git would quote.
  Of 51,379 changed files in Git's own history, 51,086 came out as Git 2.39 prints them, 293 were given up and none differed. With Git 2.56 the counts were 7,446, 38 and none.
- **A merge** puts the source's entries into the branch's folders. It gives up at a file that both sides changed, at a folder that they empty between them, and at a tree that Git would mend.
  The set with 16.3 ms probably drew mostly branches that needed Git.

Git's own history gains little, as its C files have `diff=cpp` and its merges meet in the same files. Git's patterns for each language would cure the first, and differ between its versions.

## Blame

Git's own run is now most of it. The check afterwards hashed one file after another, and takes up to four at once. That gained about a fifth, in five of six sets, and nothing that we could tell from the noise at scale 1.
At a tenth of the size the check hashes more than the indexes, so it seems to give up on the entries and hash the whole pack.

A fork that is older than its origin's commit-graph cannot store that, as it may name commits which the fork lacks. But Git needs it only to go from a reached commit to its parents, so the folder in which Git runs now borrows it. This was tested, and not timed.

## The small backup

The old bundles were unbundled only after the new one had been listed and fetched. They now are meanwhile. At scale 1 and a load of 200, in turns, that took 1.3 MB from 13.4, 12.5 and 12.4 s to 9.6, 10.8 and 9.7 s, for the same processor time.
In one trace 2.3 s went to the old bundles' checksums, 4.5 to listing the references and writing them, 1.6 to parsing them again, and 1.3 to Git's walk.

## What stands in the way

- **The first read on a cold replica** takes seconds at scale 1, and only a stored table would cure that.
- **A refused fetch reads ten minutes of the log,** for values that were replaced. Just after an import that took 28 to 38 ms, against an admin's 2.4. A busy repository should be alike, and was not timed.
- **A fetch from 1,000 commits behind** takes 209 to 264 ms at a tenth of the size, where Git with its bitmap takes 55 to 77. Comparing trees and the pass over the indexes both cost more than that.
- **An import** was not changed. At scale 1 and a load of 100 it took 1,195 processor seconds in the importer and 640 in each node. Stock Git's checked clone took 490 in an earlier run.
  The importer's search for odd objects could read a first import's trees once, in the pack's order. We estimate that at an eighth of the total.
- **A checkout that goes round a slow node finds no pool.** Two of nine in new forks cost 27 s and not 2. For the one that we traced, the gateway had just marked a node as slow, on an overloaded machine.
- **A prune** of the monorepo took 195 s and 284 processor seconds on each node, with all three on eight busy cores. It kept the commit-graph.
- **A refill** takes 67 to 79 processor seconds on the new node. On eight cores that other work shared it took 27 to 56 s, mostly less as the load fell. In one run the node used one core for the first few seconds, and then 1.5 to 2.6. No quiet machine was tried.

The reads and checkouts were timed on clusters that had not been finalized, so that both builds could use one copy of the data. The scrub was timed with its pauses taken out.
