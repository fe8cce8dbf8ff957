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
| 16 (kept) | 4.8, 2.9, 3.0 | 30, 21, 24 | 13, 11, 10 |
| 4 | 5.4, 4.7, 4.4 | 26, 18, 28 | 9, 9, 9 |

Next to look at: a third of the groups are handed back, each with a claim, five seconds after the node returns, which is inside the window.

## What is left

At saturation 0.7 of 16 cores are idle, and the profile is flat. No item below is a fifth of the whole, so we stopped.

| Part | Share of a node | What could be done |
|---|---|---|
| Inflating what was pushed | 19% | Nothing: every replica must. The mean pack is six times the median. |
| The rest of the check | 11% | Hashing with collision detection is a third of it. |
| Allocation and collection | 14% | Pool messages and inflated objects. |
| System calls | 10% | |
| Publishing and folding | 11% | |

With reads the gateways take a third of all CPU, and about 60% of that is `net/http` and its system calls. A leaner HTTP/1.1
server might save 12% of the total by our estimate, at the price of a second server beside the one for HTTP/2. It was not built.
