# A lean path for a small push's objects

These decisions stand.

## The problem

Three replicas check every push, and that was a quarter of a saturated node's processor time. A check made 63 allocations,
and the fetch that follows made 84. Checks also had to become tasks of the event loop, which may neither block nor run for long.

## How it was measured

`BenchmarkReplay` in `internal/store` checks, publishes and then fetches each push of a history on one replica, with folds.

| History | Pushes | Mean pack | Objects | It inflates to | Its objects have |
|---|---|---|---|---|---|
| The generator's, in 200 new repositories | 9,800 | about 7 KB | 4 | | |
| Git's, up to the end of 2011, on its earlier 88,587 objects | 2,000 | 3.6 KB | 17 | 5.6 KB | 264 KB |
| Redis's, up to the end of 2022, on its earlier 44,837 objects | 2,000 | 6.6 KB | 8 | 10 KB | 296 KB |

A real history is a folder that `QUORATE_REPLAY` names. Its first pack has the past, and each other one a step along the first parents:

```sh
git rev-list --first-parent -n 2001 TIP | tac | while read -r id; do
	printf -v name '%s/%05d-%s.pack' "$dir" $((i++)) "$id"
	printf '%s\n' "$id" ${last:+"^$last"} | git pack-objects -q --revs --thin --delta-base-offset --stdout >"$name"
	last=$id
done
```

The machine had a load of 40 to 140 on 32 cores, and no counter of instructions. So times are a thread's processor time, and are good only as ratios.
The benchmark did not yet wait for the log, so its newest objects were read from memory, and it counted too few reads of them.

## The roofline

On that machine plain SHA-1 ran at 1.6 GB/s, and SHA-1 with collision detection at 1.0. The floor is to inflate the pack, sum it, patch each delta once and hash each object.

| µs for a check | Floor | Before | Now |
|---|---|---|---|
| Generator | about 65, from the profile: inflating 40, hashing 20, the checksum 5 | 157 | 110 |
| Git | about 325: hashing 265, inflating 30, patching 30 | 1,260 | 920 |
| Redis | about 350: hashing 300, inflating 20, patching 30 | 789 | 786 |

These are medians of three alternated runs. Redis's ranged from 776 to 881 before, and from 661 to 787 now. The next table is steadier.

**Real pushes are not like the generator's.** Their packs are as small, but they make over ten times the bytes, as each is a few small deltas to large files.
So hashing is their largest cost, and inflating is under a tenth. For the generator, inflating is nearly half.

## What each change gains

All builds ran at once on one core, so that they met the same neighbours. That raises every figure. It is one run, with a warm cache.

| µs | Check: generator | Git | Redis | Fetch: generator | Git | Redis |
|---|---|---|---|---|---|---|
| Before | 223 | 1,255 | 1,056 | 122 | 680 | 165 |
| With less bookkeeping | 204 | 1,063 | 936 | 102 | 675 | 142 |
| And the inflater | 161 | 1,002 | 909 | 100 | 698 | 148 |

With a cache that is emptied before each push, checks fell from 279 to 215, from 2,838 to 2,300 and from 2,909 to 2,292 µs.

| Before, and now | Check: allocations | KB | Reads | Fetch: allocations | KB |
|---|---|---|---|---|---|
| Generator | 63, 13 | 24, 15 | 0.1, 0.1 | 84, 25 | 28, 17 |
| Git | 170, 60 | 571, 406 | 24, 19 | 382, 109 | 139, 123 |
| Redis | 102, 28 | 625, 391 | 7.0, 5.3 | 113, 40 | 46, 35 |

**Less bookkeeping** is these, which were timed only together:

- A check takes its tables and an arena of 1 MiB from a pool, and patches deltas into the arena. A fetch reuses its maps and its walk.
- A delta's base has been read, so it is not looked up again as part of the edge. That is the fall in reads.
- The comparison of two trees skips the entries that they share between changes. Three checks and the fetch use it.
- A stored tree is scanned for what it implies only if the pushed one has added over eight links. That scan was 12% of Git's checks.
- An inline pack's entries get no CRC, as it gets no index. The index of recent objects is a flat table that readers do not lock.

**The inflater** (`internal/git/inflate`) decodes straight into the result, with its inner loop and Adler-32 in assembly for amd64.
It only ever accepts a stream. On anything else it gives up, and package `flate` decides, as it does on other processors.
A differential fuzz test holds the two to the same streams and bytes, between pages that cannot be touched.

| Inflating alone | `flate` | Ours |
|---|---|---|
| A push of Git's; of Redis's | 46; 31 µs | 31; 20 µs |
| Their pasts, of 25 and 73 MB | 236; 761 ms | 156; 420 ms |

It saves a fifth of the generator's checks, but only 3 to 6% of real small ones with a warm cache.

**In a cluster**, with the two builds side by side on four cores and 1,000 repositories, in single runs:

| | Before | Now |
|---|---|---|
| `saturated`: the nodes' processor time for a push | 1.83 ms | 1.65 ms |
| `cost`, at 200 pushes a second: the same with five reads | 3.85 ms | 3.67 ms |
| `counts`: allocations for a push, in all | 1,011 | 852 |

## The event loop

`pack.Work` counts bytes and objects, and detaches the task after about a millisecond of them. So do scratch files, staged packs and walks of over 128 commits.
A run of pushes is checked on other threads only from 64 KB on, where each pack counts for 4 KB more. These limits are estimates, and were not tuned.

## What did not pay

| Idea | Result |
|---|---|
| Caching whole blobs of up to 1 MiB, so that all bases stay inflated | 6% of the generator's checks while the cache holds everything, and nothing on real pushes. In a fleet they would drive out the small ones. |
| Building Huffman tables from a list of the symbols in use | 2 to 4 µs of a real push, and nothing on large packs. Taken out. |
| Patching straight into the cache | Not built. The cache's memory is cold either way, and the copy that it would save reads from the processor's cache. |
| One filter for all thin packs | Not built. All the lookups of new objects are 4 to 6% of a check, and most time in thin packs goes to reading the buckets of objects that are there. |
| Keeping encoded answers to fetches | Not built. Streams are already copied as they are stored, and the generator's two or three fetches of a push are spread over three replicas. |

## What is left

- **Collision detection** is 30 to 40% of a real check, and takes 1.6 times as long as plain SHA-1. It stays in the library.
- **Copying into the cache** is 6 to 14%. Its chunks are always fresh memory, since a reader may keep what it got.
- **Storing a deep delta whole** is 9 to 13% of a real check. It bounds the cost of a cold read, which is already three times a warm one.
- **The limit on depth** is 5 to 6%.
- **A fetch** mostly waits for memory. A third of the generator's goes to reading the 16 commits that a reader names. Two thirds of Git's go to walking back to where merged branches began.
- **Reads.** A saturated node with 1,000 repositories made about one for each push: 60% in folds, and 30% in thin packs' indexes.

[lean-store.md](lean-store.md) goes on from here.
