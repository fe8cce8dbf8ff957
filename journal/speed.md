# Rounds on the main job

Timings are from a 32-vCPU virtual machine that ran nothing else, 16 for the servers and 16 for the load: `scripts/targets`,
6 or 8 s a run, old and new alternately, three runs each. Profiles are from a shared machine, so only their proportions count.
[docs/performance.md](../docs/performance.md) has the present figures.

## 1. Fetches cost more than pushes

**How we knew.** The baseline did 7,200 to 8,700 pushes/s without reads, but collapsed at 5,000 with five reads each
(p99 7 to 10 s, and up to 1,940 failures). In a node, fetches took 37% of the CPU and checking pushes 10%.
One function, building deltas, made half of all the garbage.

**Cause.** For each blob stored whole, a fetch inflated it and its former version and built a delta, only to find it useless.
The pusher's Git had already tried. Copying an entry out of a pack also inflated it, just to find where it ended.

**Change.** Only trees and very large blobs are diffed. Small packs get a reverse index, and the index's CRC guards the copy.

| At 5,000 pushes and 25,000 reads a second | Push p99, ms |
|---|---|
| Before | 1,905, 3,260, 7,015 |
| After | 125, 168, 177 |

## 2. More threads

**Guess.** Nodes use about 4 of the 7 threads that `up` gives them, but a burst might want more. **Wrong.**

| | 7 threads a process | 16 |
|---|---|---|
| p99 at 2,000/s, ms | 10.7, 11.3, 11.3 | 17.0, 21.2, 38.9 |
| At 5,000/s | No failure | 4,700 to 10,900 pushes refused |

Five processes that each think they own 16 cores spin and collect against each other.

## 3. Sharing packs, a larger cache, and calmer retries

Over half of the fleet's fetches repeat one just made, so the gateway now keeps small packs for a few seconds (54% hits).
The object cache went from 48 to 96 MB, as loading thin bases was 8% of a node. The collector's ballast became a fixed headroom,
as the ballast made every cached byte cost two. Under overload the gateway scanned all its open calls every 2 ms (7% of its CPU), and its
hedges and resolves added load; calls now sit in a heap, and waits stretch with the measured round trip.

**Result: no gain that we could measure on the fleet workload.** At 5,000/s the p99 was 135, 189 and 533 ms, and saturated throughput
stayed near 9,000. We had expected a quarter off the nodes. After round 1 a fetch was already cheap (7% of a node), so half of it was little.
The changes stay for what they do elsewhere: 700 bots that fetch one commit now cost one pack.

## 4. Log segments written beforehand

An fsync that grows a file took 0.85 ms here, one into `fallocate`d space 0.63 ms, and one that overwrites 0.31 ms (three writers at once, 20 KB each).
[The experiment](experiments/blank-segments) fills the next segment with zeros in the background.

| At 2,000 pushes/s | Appending | Written beforehand |
|---|---|---|
| p50, ms | 5.1, 5.2, 4.4 | 4.8, 4.3, 3.5 |
| p99, ms | 16.9, 14.4, 13.7 | 15.3, 14.1, 10.1 |

It won each pair, but by less than the runs differ, and it writes every byte twice. Not taken. It may pay on a disk with a journal.

## 5. Profile-guided compilation

Saturated: 7,568, 8,486 and 8,371 pushes/s without, and 8,232, 8,503 and 9,258 with. The median gain is inside the noise, and a cold build
takes 20 s longer. Not taken.

## 6. A storm's neighbours

A light fleet (200 pushes/s) beside `bench contend`, on a shared machine. Calm, its push p50 was 4 ms and its p99 7 to 15.

| | Neighbours' p50, ms | Their p99, ms | The storm's pushes/s |
|---|---|---|---|
| Bounded queues and memory only | 25 | 186 | 5,600 |
| The gateway holds the storm to a rate at which others' probes stay fast | 6.4 to 6.7 | 80, 85, 131 | 3,050 to 3,300 |
| And new packs go to the disk a megabyte at a time | 6.4, 6.9 | 20, 20 | 3,400, 2,300 |

We had blamed the CPU for all of it. With the brake on, reads were fast again and pushes were not, which pointed at the disk:
each merge ended in one fsync of tens of megabytes, and the log's fsyncs queued behind it.

## 7. A silent node

The slowest push took 577 to 629 ms, though silence should show in 200. **Guess:** under load the heartbeat blames its own busy writer and
does not count ticks. **Wrong:** every process marked the node down after 190 to 250 ms, with or without a change for that.

The rest was a race in the canvass. A member that had not yet noticed said that it was loyal, was never asked again, and the claimant waited out
its 300 ms for the silent node's own answer. Loyal members are now asked again. On a shared machine the slowest push went from 506 and 519 ms to 249 and 298.

## 8. Live pushes during repair

While a returning node mends 5,000 repositories, the live p99 is over twice calm. **Guess:** 16 repairs at once double the nodes' work. **Not shown.**

| Repairs at once beside live pushes | Current in, s | Live p99, ms | Calm p99, ms |
|---|---|---|---|
| 16 | 4.8, 2.9, 3.0 | 30, 21, 24 | 13, 11, 10 |
| 4 | 5.4, 4.7, 4.4 | 26, 18, 28 | 9, 9, 9 |

Round 14 found more.

## 9. The gateway's HTTP

**How we knew.** With reads the gateways took a third of all CPU, and 43 points of their 80 in `net/http` lay outside our handler:
a second goroutine and read for each request, four changes of deadline, maps of headers, and two writes for an answer over 4 KB.

| Option | |
|---|---|
| `fasthttp` | Not built. It has no HTTP/2, and its handlers differ, so the API and the streams would need a second form. |
| A whole HTTP/1.1 server | Not built. Chunks, `Expect` and malformed requests are where servers go wrong. |
| A lane for whole, small, plain requests (`gateway/express`) | Taken. It keeps `http.Handler`, and hands the connection back to `net/http` for anything else. |

Its first limit was 16 KB, and one push in eleven then took its connection's next reads back to `net/http` too (11% of a gateway; 2% with 128 KB).
The gain is for kept HTTP/1.1 connections, as from a proxy. A `git` that connects by itself for one push gains nothing, and with TLS it speaks HTTP/2.

## 10. A hot repository's packs

| In `contend`, or with landings | Share before | Change |
|---|---|---|
| Merges by stock Git | 11% of the servers | Small merges run in process; a repository folded in the last second waits for four times as much |
| Looking for new objects in every index | 6% of a node; 17% with landings | A Bloom filter for each pack that is often searched in vain: 2% |
| `hash/adler32` | 3% of a node | Sixteen bytes at a step: 5.2 GB/s against 2.8 |
| Parsing a chunk of references from its start | 2% of a gateway | A binary search. It showed no gain: 3% in a later profile of a cheaper gateway |

**A stall that we met on the way.** In one run the repository stood still for 2.6 s, with 59% of the nodes' time in fetches. Every reader of a new blob
of megabytes had a replica inflate it for a delta that could not exist, only to be told that the pack was large. The longer that took, the more readers wanted that blob.
The base's size is now looked at first, and the gateway shares the answer "large" as it shares a pack.

Rounds 9 and 10 together, on a host that was busy during the first pair:

| | Before | After |
|---|---|---|
| `contend`, pushes/s | 5,534, 5,630, 6,240 | 6,030, 7,356, 7,708 |
| Landings/s | 2,219, 2,688, 2,603 | 2,854, 2,899, 3,243 |
| p99 at 5,000/s, ms | 3,041, 126, 81 | 162, 173, 138 |

**Not taken.** Our own inflater: the library's loop already has the form of libdeflate's, and its tables take 3% of a node, where we had guessed most of the 19.
Reading a fold's objects from the log in windows: built, and nine tenths of the bytes missed the window, as rewritten objects lie later in the log than their packs.
Inflating only the part of a base that a delta copies: it would suit the generator's deltas and few real ones.

**Since then.** The lane of round 9 and the sharing of small packs were removed, as they served the generator more than real clients. On 8 cores of a busy machine, with the same generator,
a push of `contend` and its five reads now cost the gateways 1.5 to 1.9 ms, against 1.1 ms at `6df6f7f`. The profile has no single cause: `net/http` outside the handler
and its write is about a fifth, and the access log with its counts 6%. On the nodes, a tenth went to looking up each of a fetch's 16 haves in the indexes. A have that is the parent of the last one
is now taken from the cache. Two runs gave the nodes 1.75 and 1.42 ms, against 1.71 and 1.62 before, which is within the noise.

## 11. Huge pages, and yielding before a write

**How we knew.** The flat profile's top lines were single loads: a map's control word, a list's link, a span's class. The machine gives huge pages only on request, and Go does not ask.
With `MADV_COLLAPSE` on one node and one gateway, they took 12 to 15% less user time than their twins in the same run. But collapsing took up to 0.8 s at a time.
So the heap's addresses are reserved at the start and advised, and the advice is taken back while the process is idle. A node that had just made 5,000 repositories and rested 32 s held 225 MB, against 227 without.

| Saturated, pushes/s, 5 s runs | |
|---|---|
| Small pages | 8,543, 10,228, 9,706 |
| Huge pages | 10,483, 10,956, 10,235 |
| And the transport's writer yields before it takes a batch | 10,821, 10,868, 11,062 |

At 5,000 a second the p99 was 82, 99 and 112 ms; 60, 120 and 146; and 70, 72 and 71.

## 12. Losers slow the winner

With narrow advertisements, 700 bots made about 400 attempts for each commit, and the generator took 10 cores. A cheaper gateway only made them lose faster (77 to 124 commits/s before, 96 to 130 after).

| Option | |
|---|---|
| Hold advertisements while a push to the branch is in flight | Not built. All would wake together, once for each commit, which is more attempts than before. |
| Delay each loser's answer | Not built. A race that nobody retries would be answered late. |
| Pace as many narrow advertisements as pushes have lost: 4,000 a second for a gateway, after 512 | Taken: 271 to 283 commits/s. |

The price is the wait of one attempt, whose p99 went from 33 to about 110 ms. A given bot still wins over twice as often.

## 13. Landings

A chain is checked one landing after another, and scanning the packs was 27% of that. A scan reads nothing of the repository, so another goroutine now runs up to four packs ahead:
2,816, 3,635 and 3,482 landings/s before, and 3,482, 3,927 and 3,994 after. Whole checks in parallel were not built, as each must see the objects of those before it.

## 14. Reads that waited for a returning node

In the first second of a repair, reads were as slow as pushes, so neither the disk nor the votes could be the cause. A probe of a bare majority chose the node that had just started two times in three.
It is now asked last for 10 s. On a shared machine at 1,000 pushes a second, the p99 over the repair went from 27 and 21 ms to 18 and 16.
The peers' fsyncs stay near 1 ms throughout. The returning node takes twice its usual CPU until it is current, and on one machine the others have to share with it.
Fewer repairs at once (3, or 1) did not bring the live p50 back, and took 5 and 10 s. The cost was in the comparisons, which listed every group again for each `status`.

A node with 256 or more to mend now puts those off. With that, three budgets for repairs that can wait were run on a noisy host:

| Repairs at once | Current in, s | Live p99 over calm, ms |
|---|---|---|
| 16 | 3.7, 5.2, 3.4 | 22/15, 90/33, 35/68 |
| 4 (kept) | 5.1, 6.5, 5.6 | 27/19, 57/32, 35/17 |
| 2 | 8.3, 7.1, 10.4 | 24/39, 34/13, 44/94 |

The waits do not tell them apart. Two can miss the 10 s, and four is the gentlest that does not.

## What is left

The p99 at 5,000 a second is not near its aim. The servers then use 13.6 of their 16 cores, and already 9.7 at 2,000 a second.
Under a light load little is batched: in a profile at 1,000 a second, small writes and the scheduler took 23% of a node and 42% of a gateway.
Five threads a process instead of seven gave 96, 60 and 48 ms against 74, 74 and 88, and the same `contend`. That is inside the noise, and was not taken.

| Part | Share of a saturated node | What could be done |
|---|---|---|
| Inflating what was pushed, and the bases of its deltas | 22% | A loop in assembly |
| Allocation and collection | 17% | Pool messages and inflated objects |
| System calls | 11% | |
| Hashing: objects, with collision detection, and packs twice | 8% | |
| Pebble's memtable | 3% | |

# A second series: winning back what the rework cost

These timings are from a shared 32-vCPU machine with 13 cores for the servers, so runs differ by a tenth or more. To compare two builds in spite of that,
one cluster ran them side by side, a build on each node, and the nodes' processor times were compared. Nodes of one build differ by under 3%.

## 15. The gateway idled the cluster

**How we knew.** `saturated` gave 2,700 pushes/s, where `6df6f7f` gave 9,500 on the same ten cores. The nodes were two thirds idle, and each gateway had 8 calls in flight.

**Cause.** The new fair queue held every load to 1.5 times the calm delay. But the cluster batches its writes, so it reaches its capacity only at several times that delay:
with no limit, 64 clients got 7,850 pushes/s, and 256 got 9,280. The queue's tests used a model whose capacity did not depend on the load, and so could not show it.

**Change.** The tight limit applies only while a few repositories make the load. The model now has a case that batches.

## 16. Room for the collector

A saturated node allocated 520 MB/s beside 520 MB of live caches, and so marked them all every 0.75 s. Marking, assists and barriers took 15% of its time.

| Room for garbage | A node's processor time, against its twins | A gateway's |
|---|---|---|
| 384 MB | 1 | 1 |
| All of the 2 GB budget | 0.93 | 1.03 to 1.16: its heap is small, so it only faulted in more pages |

So the room now grows only for a heap that is both large and busy: to two seconds of garbage, and at most twice the live heap. A saturated node holds about 1.4 GB instead of 1.0.

## 17. A cache without pointers

The cache of inflated objects held 300,000 of them in 165 MB, and its map and list took another 96 MB. It was a third of all that the collector visited.
It is now `cache.Ring`: values are copied into chunks, and the index is a flat table. As the cache no longer keeps the caller's bytes, a pack is inflated into reused memory.
A node took 7% and 12% less time than its twin in two runs.

## 18. Tried, and not taken

| Idea | Result |
|---|---|
| Profile-guided compilation, again | 1% less, and 1% more, than the twin |
| Huge pages for the heap, again | A saturated node took 10 to 12% less time. Under 190 pushes/s of the real `git` command it took the same (29.3 s against 28.8 and 29.7), so the code stays out. A system whose transparent huge pages are set to `always` needs none. |
| An inflater of our own | Not built. On Go's source files, libdeflate in C made 430 MB/s where our library made about 290. Even matching it would save 5% of a node, for a parser on which replicas must agree for ever. |
| Feeding the inflater without a copy | No difference |
| Fewer threads, on 8 cores at 1,000 pushes and 5,000 reads a second | p99 was 20, 15 and 54 ms with 4, 3 and 2 threads a process, in one run each, for the same processor time |
| Holding a busy connection's writes for up to a millisecond, or until the peer answers, so that they batch | The first runs at 1,000 pushes and 5,000 reads a second showed 12% less processor time. Two clusters side by side, swapped each time, showed between 9% less and 5% more, and a higher median wait. |

Protocol 2's first request was 5 of the 13 quorum reads behind a push and its five reads. A plain cache would have lost its exact 403 and 404, so it is now answered under a short lease, which a delete or a block waits out.

## 19. Real Git on many packs

A three-node cluster held 5,000 repositories of 260 commits and three packs each. (A build with a smaller limit on inline packs made them, as the real limit would have needed 23 GB.)
Twelve clients then cloned one repository after another with Git 2.39, and pushed three commits to each, for five minutes, on a busy machine.
All 25,611 pushes succeeded, and they reached every repository. No node had more than 38 mappings, 4,141 open files or 929 MB.

## What is left now

The profile is flat, and much of it is cache misses. A saturated node's time goes to:

| Part | Share |
|---|---|
| Inflating what was pushed and the bases of its deltas, with Adler-32 | 17% |
| Allocation and collection | 16% |
| System calls | 9% |
| Hashing objects and packs | 7% |
| Pebble's memtable and flushes | 5% |
| The protocol's decisions, messages and the store's bookkeeping | The rest, with no function over 2% |

The gateways take a quarter of the total. That is about twice what they took with the hand-written HTTP parser, without the access log, and with one write fewer for each push.

## The table, beside the first version

Both builds ran in turn on a quiet machine, under the newer one's generator, by the method of [performance.md](../docs/performance.md). The newer is `310300e`; of later commits only `963a8cf` was measured, on `overload`.
Where there is one figure for `6df6f7f`, it ran once. It did not run the twelve-minute rows or `return-late`.

| Row | `310300e` | `6df6f7f` |
|---|---|---|
| Saturated, pushes/s (stock Git: 808, 730, 792) | 7,426, 8,267, 7,804 | 8,855, 7,965, 8,908 |
| One repository, pushes/s | 4,699, 4,404, 4,251 | 5,205, 5,011, 5,170 |
| Racers' p99, ms (stock Git: 473, 502, 502) | 20.4, 17.4, 19.4 | 13.2, 13.3, 14.8 |
| Monorepo, commits/s | 26.4, 25.1, 25.1 | 4.8 |
| Its engineers' p99, ms | 46, 49, 47 | 549 |
| Landings/s | 3,535, 3,648, 3,538 | 2,944, with 3,843 failures |
| Round trips, warm; after a restart | 3.1 to 3.2 for both | 5.4; 10.8 |
| First push over the second | 1.63, 1.91, 1.66 | 36 |
| Among 120 wide repositories over among 12 | 1.03, 1.01, 0.99 | 15 |
| Stalled disk, p99 over calm | 1.52, 0.94, 0.86 | 0.8 |
| Slow node, p99 over calm | 1.0, 1.1, 1.15 | 10.7 |
| Killed node, slowest push, ms | 71, 77, 57 | 16 |
| Silent node, slowest push, ms | 84, 129, 148 | 255 |
| Return, s | 2.55, 2.50, 2.26 | 2.04 |

So the saturated row is 12% below the first version, at 9 to 11 times stock Git where 20 was wanted. The hand-written HTTP parser, huge pages and Adler-32 are gone, and the access log,
the fair queue and the cluster's feed are new; their shares were not measured apart. A calm push's median also rose, from 3.6 ms to 5.0.
