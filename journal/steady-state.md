# The steady state

## The problem

At 1,000 pushes and 5,000 reads a second on 8 cores, `6df6f7f` collapsed by the seventh minute. Reloading whole repositories took 14 to 26% of a node's time,
folds up to 21%, and rebuilding bases 10%.

All runs below are `scripts/targets BINARY steady` and `aged`, for 12 minutes. The two ran side by side, on 8 cores each of one 32-core virtual machine, so six nodes shared one disk.
That is harsher than the row itself. Each is a single run. "Processor time" is that of nodes and gateways for one push and its five reads, so 8 ms is all that there is.

## Round 1: cost follows the push

References are [read when needed](references-in-pebble.md), folds are [thin](thin-folds.md), and packs are [read, not mapped](read-packs.md). The ancestors for `.have` are stored.

The store's part of the profile fell to about a quarter, and yet both rows collapsed: about half of the pushes were refused as busy.
A new limit on calls in the gateway held back work that the nodes had room for, and the collapse ended once that was reworked. We had not rehearsed the run at its full rate, and it cost a measurement.

## Round 2: what grows with time

| Finding | Change |
|---|---|
| When the oldest segment fell due, nearly every repository was folded within seconds, on all three replicas. That came back every three minutes | Cleaning rests nine times as long as it works, and less the later it is. So it finds the pace that keeps up, with no rate to set |
| A fetch of one blob of over 16 MB went to stock Git. That had the busiest repositories' thin packs completed, and then repacked | A blob that is stored whole counts by its deflated size |
| Pebble's writes for a push grew with the database | See below |
| Loading a repository indexed its recent objects, also for a listing | The first lookup does that |
| The queues at coordinators, replicas and peers had fixed sizes, together more than a small budget | They take shares of the budget |

Every flush has keys of most repositories, so a compaction out of level 0 rewrites all of the next level. `experiments/compaction` writes a node's keys for
1.4 million pushes. The table has the bytes that reach the disk for one push, in each quarter of that run. An average pack is about 6,500 bytes.

| Memtable | Level 0 threshold | Base level | 1st | 2nd | 3rd | 4th | Tables to a read |
|---|---|---|---|---|---|---|---|
| 10 MB | 4 | 256 MB (before) | 3,798 | 8,206 | 13,015 | not finished | 2 |
| 10 MB | 8 | 64 MB (chosen) | 2,094 | 2,521 | 3,060 | 3,406 | 2 to 5 |
| 10 MB | 12 | 64 MB | 1,619 | 2,260 | 2,539 | 2,820 | 2 to 6 |
| 10 MB | 12 | 16 MB | 1,787 | 2,580 | 2,516 | 2,692 | 3 to 8 |
| 10 MB, with values in blob files | 4 | 32 MB | 2,047 | 2,536 | 2,674 | 2,878 | 3 |
| 40 MB | 4 | 256 MB (before) | 1,356 | 3,200 | 3,889 | 5,138 | 2 to 3 |
| 40 MB | 8 | 64 MB (chosen) | 869 | 1,597 | 1,764 | 2,249 | 5 |

A threshold of 12 writes less, but each load of a repository seeks in every table of level 0. Blob files gain little more than the settings do, and the reader of set-aside disks would have to learn them.

| From the tenth minute | `steady`, 2 GiB a process | `aged`, 512 MiB a process |
|---|---|---|
| Pushes, p50 and p99 | 13 and 81 ms | 125 and 1,593 ms |
| Failed | 0, also in the whole run | 182; 66,211 of 4.3 million pushes and reads in the whole run |
| Processor time; in the second minute | 7.06 ms; 6.86 ms | 7.73 ms; 7.95 ms |
| A node's memory | 862 MB, and between 846 and 1,095 from the fourth minute | 514 MB |
| Bytes written for a byte pushed | 3.2 | 4.5 |

Time a push and memory are now level. The waits miss their targets of 25 and 50 ms: the cores are 88 and 97% busy, and the log's sync took 1.5 and 3 ms on average.
In `steady` the gateways take 3.0 ms and the nodes 4.1. Of a node's time, system calls are 26%, checking pushes 14%, fetches 9%, the log 8% and cleaning 6%.
In `aged`, loading repositories adds 11%.

## Round 3: cleaning loaded repositories for nothing

Cleaning loaded each repository once for every segment that it had written to, mostly to find that it had been folded since. That also drove useful repositories out of the cache.
It now remembers the first address that each still needs. Loads for cleaning fell from 5% of a node's profile to under 1%.

That was measured by a shorter run of `aged` on a busy machine: 7 minutes at 400 pushes a second, with the budget of 384 MiB that a cgroup of 512 MiB gives.
Nothing failed, and no node's memory went over 378 MB. The full rows were not run again.

A 4-minute run of `steady` on a busy machine then showed the nodes' time rising from 3.8 to between 4.6 and 5.3 ms in two spells. We took those for the busiest repositories' thin packs, which fill up on all three
replicas at once. Replicas now complete them in turns, as they repack. The effect on the waits is not measured.

## What is left

- **The request's own cost.** A push with its reads is many HTTP requests and messages, and those are most of the 7 ms. No change to the store can bring the cores much below 75%.
- **Bytes written.** The log takes about 1.4 for a byte, with its headers and its partly filled pages, and a fold takes 1 more. So 3 leaves little for the database and for completing thin packs.
  Both grow: over hours every byte of a busy repository is completed once, and the database's levels deepen until `history` trims it. Entries keyed by time, and not by repository, would not be rewritten by compaction. We did not build that.
- **No run has lasted hours.** The longest was 12 minutes.
