# Reading packs: go-git or a lean reader

## The problem

Three replicas each parse every push, and reads outnumber pushes five to one. At 20,000 pushes a second
on 16 cores, everything that one replica does for a push must fit in about 200 µs. A node also holds
5,000 repositories, so opening a pack must cost almost nothing.

## Options

`experiments/pack-reader/compare.go` gives go-git v5.19 and `internal/git/pack` the same jobs and the
same 96 MB cache. The large pack is the history of Git itself: 406,057 objects in 307 MB. These are single
runs on two cores of a shared, busy machine, so read them as ratios.

| Job | go-git | Lean reader |
|---|---|---|
| Open the large pack and read one commit | 155 ms, 33 MB allocated | 0.36 ms, 0.13 MB |
| Read an object at random | 542 µs, 269 KB | 130 µs, 114 KB |
| Step to a commit's parent | 28 µs, 4.0 KB | 8.4 µs, 0.9 KB |
| Take in a push of 1,480 bytes | 66 µs, 14 KB, to parse and hash | 24 µs, 8 KB, with the object checks and the edge |

Starting `git index-pack --strict` for the same small push took 7 ms.

## Decision

The lean reader. For small pushes alone go-git would have been tolerable: the gap is 40 µs, less than we
expected. Opening decided it. Go-git reads a whole index into the heap, which a node cannot afford for
thousands of packs. It also chooses SHA-1 or SHA-256 when it is built, and we need both in one process.

Inflating (`klauspost/compress`) and hashing (`sha1cd`) stay library calls. Collision detection no
longer costs much: `sha1cd` 0.8 uses the processor's SHA instructions and hashed 1.3 GB/s, against
1.5 GB/s for SHA-256 (`BenchmarkHash`).

Smaller choices:

- **No reverse index.** To copy an entry out of a pack, the reader inflates it to find its end, which
  also keeps damage from spreading. To name the base of an offset delta, it hashes the base. That is
  cheap for a small fetch and slow for gigabytes, which are work for stock Git.
- **One cache for all repositories**, keyed by id or by place in a file. A source first finds the object in
  its own repository, so the cache never shows one repository the objects of another.
- **Recent objects stay in the form in which they came**, often as deltas to the last push's. An object is
  stored whole once its chain has a delta for every 256 bytes of it, or more than 32. One change to a wide tree so costs a
  small part of the tree, and a small object is never far from a whole one.

## In a saturated cluster

With `quorate bench fleet --repos 5000 --reads 0 --clients 1024`, checking packs was 35% of the nodes' CPU,
and 12% went to reading the bases of thin packs. Three things were tried, each judged by one five-second
profile on a shared machine:

- Blobs got a quarter of the cache to themselves, as they were driving out trees, and chains of small objects
  became shorter. Checking fell to 33% and reading bases to 10%: a small gain, near the noise.
- Entries were inflated into pooled 4 MB buffers, to make less garbage. About fifty checks were in progress
  at once, so the pool held 196 MB, and the allocator's share barely moved. This was taken out.

What remains is mostly inflating, 20% in all, which follows the bytes pushed: the mean pack is several times the median.

## What it costs

Packs are mapped. A page that cannot be read is reported as damage and does not end the process. But a
goroutine that waits for a page cannot be stopped by the garbage collector, so a disk that stalls
*reads* of a cold pack, or writes to a large push's scratch files, can pause the whole node. We have not
measured this. Reading with `pread` would avoid it, for a system call at each step of a search or a chain.
