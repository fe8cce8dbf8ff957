# What the store does for a small push, around its check

These decisions stand. They follow [lean-objects.md](lean-objects.md), which is about the check itself.

## The problem

The store was half of a saturated node's processor time, and about 40% with reads. The floor is to inflate and sum the pack, hash its objects
and write it once. That was a third of the store's time. No other function had over 5%, and most of them wait for memory.

## How it was measured

The machine had a load of 70 to 180 on 32 cores, and times varied by a fifth even between builds that shared a core.
So a cost in a cluster is its share of three nodes' profiles, over the share of scanning and hashing, which did not change. **That work is 100.**
It is about 60 µs on a quiet core. Each figure is from one run of 12 to 25 s, and those under 10 are mostly noise.

The loads were 1,000 pushes a second with reads and a saturating one without, on 2,000 repositories, and `contend`: 700 branches beside 30,000 references.
`BenchmarkReplay` gave the counts, with the last 1,000 pushes of each real history.

## What each change gains

The changes touch different functions, so each row is the function that one of them changed.

| Change | Measure | Before | After |
|---|---|---|---|
| Publishing stays on the event loop. It detached before it asked whether the pack was staged. | Tasks that leave the loop, for a push | 3 | 0 |
| A fetch reads a push's first 8 KB of the log at once, and a thin pack by pages. | Assembling, with reads | 59 | 42 |
| If the reader names the wanted commit's parent, no other have is read. | Taking in haves, with reads | 36 | 16 |
| Publishing looks for an object again only if something was stored since its check. | Adding the objects, saturated | 21 | 11 |
| Up to four entries are looked up. An iterator seeks in every level. | Reading entries, saturated | 15 | 7 |
| The places of a busy repository's last fold stay in memory. This row also has the gain of the fourth. | Finding objects, saturated | 20 | 11 |
| A replica that is a moment behind no longer reads every reference to see whether it has lost a want. | That search, `contend` | 46 | 0 |
| A wide repository keeps its last changed references. | The database's lookups for comparing, `contend` | 27 | 3 |
| Publishing takes a branch's old value from the entry. | Those for publishing, `contend` | 14 | 0 |
| A wide repository keeps its default branch. | Those for listings, `contend`, in two runs | 7, 34 | 0 |
| A change is reused, and keys are built on the stack. | KB for a record and a publish | 7.1 | 4.2 |
| The cache of repositories moves an entry only once it has left the newest quarter. | Pinning, saturated; with reads | 8; 18 | 8; 19 |
| A fold reuses its buffers, and does not open its file a second time. | Folding, saturated | 10 | 10 |

The last two show nothing. They stay because they take fewer steps under a lock, and fewer system calls.

| Before, and after | Fetch: reads | Allocations | Publish: reads | Allocations | Check: reads |
|---|---|---|---|---|---|
| Generator | 3.5, 1.2 | 25, 22 | 0, 0 | 29, 22 | 0.1, 0.1 |
| Git | 73, 61 | 144, 132 | 2.2, 0.2 | 35, 22 | 25, 23 |
| Redis | 12.7, 5.9 | 47, 39 | 1.2, 0.2 | 32, 21 | 6.7, 5.9 |

In three runs side by side, the generator's fetch took 35 to 40% less time, and Redis's 10 to 40% less. Git's did not change beyond the noise,
as it mostly walks back to where merged branches began. **No check became quicker.**

## Pushes of 200,000 references

The third such push took 20 s with 512 MB, and now 8 s, side by side. The first takes 1.7 s.

The first guess was the search for clashes and the list of old values, which were quadratic or opened an iterator for each reference.
Mending both left it at 17 s. The rest was a lookup in the database for each update, at 15 µs, and a collector at its limit:
the last entry, its references and their old values all stayed in memory while the next push was checked.
Now both the comparison and the search for clashes pass once through the references, and all three are let go once the database has the entry.
What remains is that so long a run is started twice, and that a node holds several decoded copies of the push.

## What was not built

| Idea | Why not |
|---|---|
| No copy of the repository's state for each write | The copy is one allocation, and 2 of the units above. It is what lets a reader take no lock. |
| One filter for all thin packs | The filters were under a third of the searches of thin packs. The rest reads the buckets of objects that are there. |
| Keeping every small index of a thin pack in memory | At up to 36 KB for each quiet repository, it would drive repositories out. Loading one costs more than the reads that it saves. |
| Patching straight into the cache | The copy is 6% of a real replay, and nearly all of that is the cold memory, which a patch would meet instead. |
| Fewer keys for Pebble | Its ten inserts for a push cost 30 to 60, the most outside the check. Only the recorded row could go, and the database would then lack part of the log before its point. |
| Summing a pack once | The sum of its frame and those of its objects cost 7 together. The first finds a torn write, and the others let one object be read. |
| Moving more objects within the log, to fold less often | By estimate, at 2,000 pushes a second over 5,000 repositories, cleaning makes 22 folds a second, whose files and syncs are 1% of a node. Moving copies the bytes again. |

## What is left

- A check still costs about 170 for its floor of 100. Reading bases is 20, the cache 12, the limit on depth 9, and looking for each new object 8.
- The inflater runs on the generator's bytes at under 200 MB/s on a busy machine, and is the largest single cost.
- The tables of a check of over 170,000 objects are in a mapped file. A write to one can wait for a stalled disk, and the collector with it.
  Only memory or another process avoids that.
