# Reading and writing contents without a second copy

## The problem

A forge could not show a file or merge a branch through Quorate, so it would have kept its own copy of every repository. The targets were 20,000 simple reads
a second with no process started, and walks of history within 1.3 times local Git's time. One rule was harder than either: an object that no visible reference reaches must not be
served by id, and a forge asks by id all the time.

All figures are on Git's own history (82,000 commits), on a machine that others were loading. They are good as ratios. [performance.md](../docs/performance.md#the-read-api) has the current ones.

## A commit graph in memory

Proving that an old commit is on the default branch means walking up to 82,000 commits, which took about a second from the objects. A read had 0.8 ms.

| Option | Result |
|---|---|
| Run `git merge-base --is-ancestor` | Not built. Any Git process took 2.6 ms or more here |
| Remember for each commit a reference that reached it | Not built alone: the first proof still takes a second, and so do the counts ahead and behind |
| Read Git's commit-graph file in place, add newer commits from the objects, and keep one bit set of the default branch's ancestors | Chosen. The first read of a cold repository takes 13 ms, and later proofs test one bit |

The repack already wrote that file. The graph holds only facts that follow from ids, so nothing ever invalidates it, and it never decides what may be shown: each proof starts from the references of the
request's own state. The second option survives as a hint for commits off the default branch, which is checked before it is believed.

Exact generation numbers also made merge bases and counts 2 to 6 times quicker than Git's, so these need no process and no second implementation.

Trees and blobs have no such index. A bare id is looked for at the default branch's tip, and then in `git rev-list --objects --use-bitmap-index`, which takes 0.35 s. Reading Git's bitmaps in
process would cure that, and was left: a forge nearly always knows the commit and the path.

## A path's log

The repack now adds `--changed-paths`, which takes about 4 s here. The filters spare most reads of trees, but those that remain lie far apart on chains of deltas, and the pack reader cached only
the end of a chain. The mean and the worst of 150 logs, in ms:

| Bases cached | Mean | Worst |
|---|---|---|
| None (before) | 26 to 32 | 1,060 to 1,180 |
| The whole object at the bottom | 22 to 25 | 890 to 950 |
| Every 16th | 18 to 19 | 590 |
| Every 4th (chosen) | 16 to 17 | 510 |
| All | 17 to 19 | 470 |

Only browsing turns this on, so a push's reads are as they were.

A wrong guess: that `git log A ^B -- path` is a function of the graph. It is not. Which parent of a merge Git follows depends on which commits its walk has so far *found* to be reachable from B.
An exact version showed a commit that Git leaves out, in a history with ordinary dates. The walk now spreads that mark exactly as Git does, and uses the exact set only to filter.

## What stock Git still does

Patches, renames, blame, archives and merges must equal Git's to the byte, and Git changes them between versions. The landing code's merge refuses whatever might be a rename, because replicas vote on its result. A merge through the API is computed
once and then pushed, so it needs no such care, and `git merge-tree` gives users what they expect. A rebase gives each commit a made-up sibling, since Git 2.39 cannot be told a merge base.

Each run first had a folder of its own. With no recent pushes, a commit's patches took 1.7 times local Git's time, and a folder for a repository in use must also rewrite all its recent objects. Folders are now
shared for 20 s, with any question whose commits they hold. After 1,000 more pushes the same read took 1.4 times Git's time. What remains is about 3 ms of quorum read, stream and spool around a 6 ms command.

## Not slowing a push

Every question first rode on the quorum read, to save a round trip. The access log then showed `locate=19ms` for a merge base, and a repository's other requests wait for that same read, pushes included. Now only files,
folders and the start of a log ride on it, and any walk of more than 10,000 commits goes to the queue that clones use.

A run of pushes beside 10,000 reads a second also found that the gateway's overload limit could sink until unrelated repositories waited 7 s. That was fixed in `admission`.

## Idempotency keys

A repeated key must come with the same updates. A repeated merge makes a commit with another date, and usually finds that the branch has moved and its source has been deleted. So a computed push carries a hash of
the request, which is compared in place of the updates, and a request that cannot be computed is still sent to the replicas as rejected, to learn its key's first answer. Fixing the date from the key was no cure, as it does
nothing for the deleted source.

That rejection lost the values that it had seen on its way, and replicas keep a lost race only with those. So a 409 was not kept, and the retry could apply. The API now stores its own answer whole, status
and body, as an `ANSWERED` outcome. It does so too after a verdict that replicas cannot keep, such as a missing object.

## Bugs found on the way

- An admin's push with a pack was taken for an import, and checked leniently. A commit through the API could have added `.git/config`.
- A forge's yes covers one action, and `merge` is routed as a read for its dry runs, so no user of a forge could merge.
- Go's `URL.Query` drops a malformed parameter, so `rev=v1;2` read `HEAD`.
- For up to 200 ms after a node returned, `verify` called it down.

## The figures of `7eb7592`

The manual had these until 0.8.0. They were not measured again.

### Clones

`scripts/real-git BINARY REPOSITORY herd` times real `git` clients on Git's own history while its tip moves. These are medians of three, with 16 vCPUs for the servers and 16 for the clients.

| Until the last one ends | Quorate | Stock Git |
|---|---|---|
| 200 shallow clones at once | 9.2 s | 39 s |
| 40 fetches of different commits at depth 20 | 6.7 s | 21 s |

Such a herd slows other repositories. Beside the 200 clones, in one run, the p99 of 200 pushes a second rose from 10 to 344 ms. None failed.

### The read API

These runs were on Git's own history (82,000 commits, repacked), with three nodes and two gateways on 16 vCPUs and the load on the other 16.

```sh
quorate import git git.git
quorate bench browse git git.git --clients 512                 # as many reads as possible
quorate bench browse git git.git --rate 20000 --clients 256
quorate bench browse git git.git --stock --clients 16          # on the servers' cores
quorate bench browse git git.git --history 100
```

| Files, folders, commits and logs of 20 | Measured |
|---|---|
| Reads a second, saturated, in three runs of 8 s | 42,300 (31,700) |
| One `git` process a read, with no HTTP, in one run | 3,900 |
| p99 of a folder's listing at 20,000 reads a second | 4.2 ms (4.2) |

A read takes about 0.3 ms of processor time in all, a little over half of it in the gateway.

Each of the next questions was asked once, of Quorate over HTTP and of Git 2.39 on a clone that has a commit-graph with changed paths. The times are means of 100. Other work was keeping the machine busy from here on, so the ratios are more reliable than the times.

| Question | Git | Quorate | Ratio |
|---|---|---|---|
| The merge base of `HEAD` and any commit | 72 ms | 31 ms | 0.4 |
| The merge base and counts of any two commits | 123 ms | 23 ms | 0.2 |
| Comparing the two sides of a merge | 31 ms | 13 ms | 0.4 |
| The same with patches | 33 ms | 24 ms | 0.7 |
| One commit's patches | 11 ms | 17 ms | 1.5 |
| A path's log of 20 | 69 ms | 37 ms | 0.5 |
| Blame | 74 ms | 82 ms | 1.1 |

One commit's patches take longer than locally because Git is so quick there: the quorum read and the stream add 3 to 5 ms. A repository without a commit-graph file, such as one just imported,
takes about a second more for each replica's first walk, and its paths' logs are several times slower than Git's until its first commit-graph is written.

The last commits of a folder take 0.5 s for Git's root folder and 1.2 s for `t/`, the first time on each replica, and 14 ms after that. The newest 100 of 30,000 references take 15 ms,
where `git for-each-ref` takes 208. Beside about 7,000 reads a second and eight blames at a time, the p99 of 300 pushes a second to other repositories rose from 21 to 38 ms, and none failed.
