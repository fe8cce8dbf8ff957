# A refill copies files

**The problem.** A refill of a monorepo of 1.1 GB had not ended after 25 minutes. The source listed every object to cut the history into slices, packed each slice anew,
and the receiver checked every object again. All of that had been done when the objects were pushed.

**What it is now.** A replica with less than half of a peer's bytes takes that peer's whole set of objects as they are stored. One with more fetches the difference, as before,
since two replicas' packs have nothing in common once each has been repacked. The slices are gone. This added 875 lines and deleted 188, apart from tests and generated code.

## Choices

| Question | Chosen | Instead of, and why not |
|---|---|---|
| The checksum | The trailer of each of Git's files, and the CRC of each other object | A new one in the database. Packs of earlier releases would have none |
| Thin packs and the log | Their objects go in batches, and the receiver drops those that it has | Copying a thin pack's file. Two replicas may store opposite deltas of a pair of objects, which together are a cycle. The cost is that batches are sent again after a cut |
| Where to resume | A folder of files that are named by their trailers | The pack's name, which only one source knows. The pack of a large push is the same file on every replica |
| Who finds damage | The receiver, which tells the sender | The sender too, which would hash every byte twice |
| Erased objects, and a fork's links | Such a source offers no files, and the receiver fetches | A purge that the receiver inherits. Its repack would drop the packs before the snapshot is installed |
| Small repositories | Their objects go to the log in the write that installs the snapshot | One request for many. The log's shared sync gives most of that. It was not timed |
| An empty replica whose peers still have every entry's pack | A snapshot, unless one page of small pushes is all | A replay, which checks an import's objects again |

A fork that has no relative on the receiver, and links on the source, is still packed and checked whole. That copy can no longer resume.

## Figures

A node is emptied under 50 pushes a second. The time is from its start until `status` is healthy. No push failed.

| | Refill | p99 meanwhile | Calm p99 |
|---|---|---|---|
| A tenth of the monorepo, quiet machine, `29f95cc` | 7.5, 7.6, 7.9 s | 1,012, 1,013, 1,016 ms | 11, 8, 13 ms |
| The same, now | 2.5, 2.0, 1.6 s | 13, 15, 25 ms | 13, 9, 12 ms |
| A tenth, busy machine, with only the throttle gone | 17, 26 s | 18, 32 ms | 10, 15 ms |
| The same, with files | 2.0, 5.9, 1.7 s | 20, 408, 18 ms | 17 ms |
| The whole monorepo, busy machine | 14, 16 s | 16, 24 ms | 14 ms |
| The same, imported in slices | 19, 20 s | 13, 13 ms | 96 ms |

A refill of two seconds sees about 100 pushes, so its p99 is nearly the slowest. The run with 408 ms was not explained.
Copying the monorepo's files alone was not timed, so the distance to the disk's speed is unknown.

## Hashing the copy

A later fix has the receiver hash every object of a copied pack. That took the whole monorepo's refill to 130 s, with 92% on one core: each of 5.6 million objects was looked up, and rebuilt through a cache.

The entries of a pack form trees, so the receiver now walks each from its root, and applies every delta once (`pack/forest.go`). Objects of over 16 MiB, and anything malformed, still go the old way.
Each core is a job of its own, so the scheduler gives a refill as many as pushes leave. One job with many threads could only be paused whole.

| On a busy machine | Wall | Processor |
|---|---|---|
| The refill before | 130 s | 147 s |
| The hashing alone, on three cores | 29 s | 67 s |
| A move of the monorepo to a node with two threads, until its packs were listed | 37 s | 57 s in the first 35 |

**The limit** is SHA-1: the objects inflate to about 20 GB, which takes 20 to 25 s of one core. Inflating takes 14 s and reading 10 s.
Sorting the index and finding each delta's base is not shared between cores. It took 7 s, before the sort stopped missing the processor's cache.
