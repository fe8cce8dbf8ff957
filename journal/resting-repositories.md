# What fills a node's heap, and what a collection costs

## The problem

With 20,000 tiny repositories under even load, a node with one core marked for two to four seconds in each collection. When both survivors of a fault were needed, pushes failed. The target was a third of the heap.

Unless stated, figures are from three nodes with a core each, 16,384 groups and a budget of 3 GiB, after 50 s of pushes with one read each. Data was in memory. Other work shared the machine's caches and hyperthreads, so counts are firm and times are only leads.

| After 50 s | Before, at 1,500 pushes/s | After, at 1,000 | Does a collection visit it? |
|---|---|---|---|
| The cache of inflated objects | 280 MB | 115 MB | No |
| Pebble's memtables and blocks | 200 MB | 115 MB | No |
| Repositories, groups and the rest | 235 MB | 115 MB | Yes |
| Objects | 1.4 million | Under 0.6 million | |

**Wrong guess:** that the bytes were the cost. Two thirds of them have no pointer. The time followed the 70 objects for each repository: the replica's record, the coordinator's, and the store's state with its row, its ancestors and its last entries. All stayed for a minute or more after a use.

## What was built, and what each change gains

| Change | Gain | Cost |
|---|---|---|
| Half a second after its last use, a repository rests as bytes in the replica, the coordinator (`consensus/idle`) and the store (`store/resting.go`) | A forced collection takes 0.17 to 0.29 s of the core, where it took 0.67 to 0.95 s | Resting and waking take 7 to 9% of a node's time if every request meets a resting repository. That is about what the collector and its barriers saved |
| A resting repository's names share an allocation, and its small index is dropped | 17 objects in the store become 11. No change in time was measurable | The index is made again |
| A pushed file is cached only if it came as a delta | 140 MB. Whole files were nine tenths of the bytes cached, and one byte in twenty was read | One inflation at the first read. Loading objects is 1% of a node |
| Memtables have at most 32 MiB | About 60 MB of the two that Pebble keeps | More writes to tables, which were not measured. [steady-state.md](steady-state.md) has them for 10 and 40 MB |
| A cycle gives up a random quarter of its room, at most | Replicas collect apart. Not measured alone | An eighth more collections |
| A busy heap gets room for three times its size, not two | A collection every 18 s, not 11 | 260 MB more at the peak |

One node was down, and two served 1,200 pushes a second. The first four runs were alternated, and no push failed in any.

| | Live heap, MB | Peak, MB | Marking, s | p99, ms | Slowest, ms | Processor, s |
|---|---|---|---|---|---|---|
| Before | 614; 626 | 1,711; 1,581 | 1.5; 2.9 | 794; 503 | 1,121; 803 | 40.0; 41.3 |
| Without the second and last changes | 309; 321 | 984; 968 | 0.4 to 1.0 | 216; 204 | 589; 473 | 41.2; 40.6 |
| With those too | 302 | 1,243 | 0.7 to 1.0 | 280 | 476 | 41.1 |

On four busy cores, `scripts/targets` could not tell the first two apart, and they still need a quiet machine. `saturated` gave 2,114, 2,374 and 2,810 pushes a second before, and 2,034, 2,076 and 3,675 after.
`latency` at 600 a second gave a p99 of 35, 59 and 17 ms before, and 86 and 73 after. But the gateways' time rose in step with the nodes': the nodes took 1.27 to 1.33 times as much before, and 1.31 to 1.32 after. `aged` was not run.

## What was tried, or not built

| Option | Result |
|---|---|
| A resting state keeps all its newest entries, and decodes them as it wakes | That took 5.7% of a node, where the row and the ancestors take 2.3% |
| It keeps none | Gateways that were one push behind asked Pebble, which took 4% and filled its cache. So the last entry stays, encoded until it is read |
| The store's line of awake repositories has names | Looking each up took 1.8%. It has pointers now, which an eviction clears |
| The replica forgets a repository in place of resting | Not built. A probe would wait for the store, and a comparison after a short absence would list whole groups |
| A repository rests whenever another wakes, in the same event | Not built. A caller further up the stack may have it in hand. Resting has events of its own |
| A cache of 32 MB for objects | With resting alone, the heap went from 508 to 287 MB. Loading objects went from next to nothing to 4% of a node |
| That cache outside the heap | Not built. The bytes would only move, each hit would be a copy, and marking would be no shorter |

## What stands in the way

**The heap is half of what it was, and not a third.** What remains is mostly caches that grow to their shares, that save processor time, and that cost a collection nothing. A cache of 32 MB for objects would bring it to about a third, at 4% of a node that has none to spare. A smaller `memory_bytes` makes the same trade. 50 MB is less than Pebble's two memtables.

**Collections are still the tail.** One marks for up to a second with a quarter of the core, and pushes want the rest. By the profile, the next objects to go are the store's 11 for each repository, which could be one record on a shelf, and about eight for each group, whose equal lists of members could be shared.

`go test ./test -run XXX -bench 'Heap$' -benchtime 20000x` reports the bytes and objects for each repository. `TestAnIdleRepositoryKeepsFewObjects` counts the store's: 11, and 29 if nothing rests.
