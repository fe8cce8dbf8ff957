# The monorepo under load

**The problem.** The benchmark's monorepo had no history. `--scale` now generates one by pushes: at scale 1, 501,000 files, 500,000 pull requests, 650,000 commits and 530,000 references.
It reuses the generator's trees, so the bots and the checker needed no change. Every commit rewrites a folder of 870 entries, where real folders vary far more. The set-up takes about four minutes.

## What the row `monorepo-scale` found

It starts the cluster cold. In its first run nothing was served for 20 s, and a node grew to 5.4 GB.

| Cause | Fix |
|---|---|
| Each of 700 clients had all three replicas scan 8,192 references, only to be told that there are too many. That starved the one listing for which all were waiting | A crowd that wants all branches or all tags shares one read |
| Each loser of the race read the newest entries, to look for an earlier send of its push. After an import, each of those has thousands of updates | Runs of entries begin at round positions, and equal reads are shared |
| Every fetch had the gateway render and compress 10,000 annotated tags: a sixth of all the servers' time for the compression alone | A chunk keeps its peeled forms |

The fixes were not timed apart. One stall was the generator's: it compared advertisements with listings, which show tags differently.

| Scale 1, 16 cores for each side, 10 s of warm-up | Before the first two fixes, 50 s | After, 40 s |
|---|---|---|
| Failed, warm-up included | 1,645 | 0 |
| Commits a second on main | 17.5 | 24.5 |
| An engineer's push, p50 and p99 | 29 ms, 10 s | 22 ms, 362 ms |
| Refill of an emptied node | 18.5 s | 17.8 s |
| Most memory of a node and a gateway | 5,387 and 595 MB | 1,567 and 567 MB |
| A shallow clone | 44 s | 21 and 26 s |

The second build also had other work on the gateway and on landings. No promise was broken, and no full or blobless clone ended within either run.
The engineers' p99 misses its 100 ms. The worst periods were the last two, and the cause was not found. The clones' `index-pack` shares the generator's cores, and a bare round trip had a p99 of 55 ms.

## Maintenance and refills under 50 pushes a second

Single runs. No push failed. The repack is the merge that follows twelve pushes of 2 MB.

| | Scale 0.1 | Scale 1, on a busy machine |
|---|---|---|
| Routine repack: a node's time; from the first push until none is due | 0.3 s; 4.5 s | 0.9 s; 5.0 s |
| Refill | 2.9 s | 19.2 s |
| p99: calm, repacking, refilling | 17, 20, 23 ms | 36, 30, 46 ms |
| Most memory of a node | 823 MB, just after its set-up | 844 MB |
