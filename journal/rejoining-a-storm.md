# Rejoining a storm

**Problem.** On separate machines, a replica that returned during a storm of 700 landing bots stayed stale until the storm ended.
We had assumed that skipping fsyncs would let a lagging replica gain. But a chain of landings is bound by one core, not by the disk,
and replaying it costs what it cost live.

Each row is one run on a shared machine: a node is killed for 6 s under `bench monorepo --land`, about 2,000 landings a second.

| Tried | Result |
|---|---|
| Replay the entries | 3.5 entries a second against the storm's 5. |
| Take a snapshot when over 2,048 landings behind | The first took 11 s, and no second was tried: a failed replay cleared the flag that asked for it. |
| Fix that | Snapshots ran no faster than the storm. Stock Git walked every wide tree three times: `rev-list`, `pack-objects`, and the merge of packs beside them. |
| Copy the missed entries' objects in steps of 512, packed in process | Still level. Source and target took turns, and the busy budget of 16 MB/s was below the storm's 20. |
| Fetch two steps ahead, and allow 64 MB/s | **Kept.** The gap went 102, 53, 28, 42, 12 entries, and it was on the live stream after 15 s. |

The merge was a find of its own. `pack-objects --stdin-packs` walks trees to name the objects, and ran for over 8 s. Given a list of ids instead, none that we saw had run for more than 1 s.

**The same steps failed for `bench contend`** (700 branches). To prove that a step is small, the walk has to pass all that the other branches
hold, so each step fell back to stock Git. But those pushes are independent, so an entry of them is now replayed in eight lanes while the next page
is fetched. With 64 clients the replica is current 4 s after its return. With 700, on cores that the storm saturates, it only keeps pace.

**Slowing the storm.** We first left that case, as having the coordinator slow a storm lets the third replica set the pace, which the design is there to avoid.
But a repository in a storm is the last one that should lack a spare copy. So it is built, and bounded: a quarter of the rate, for 20 s at most, and
only at the request of a replica that is applying entries, is not slow, and would need over 6 s more. On five cores that `contend` saturated,
the replica was current after 6.6 and 7.7 s, and the storm fell to 35 to 50% of its rate for a few seconds. Under landing bots it took 9.7 and 10.1 s.

**Removing the throttle.** It took a slow refill for a storm, and held the p99 of a repository with 50 pushes a second above a second for 21 minutes. That deleted 174 lines, apart from tests.
These runs are from a quiet machine, with five cores for the servers. The storm ends about 16 s after the node returns.

| | `29f95cc`: current after | Its p99 | Without the throttle | Its p99 |
|---|---|---|---|---|
| `rejoin` | 7.0, 5.9, 9.9 s | 1,113, 1,080, 243 ms | 14.2, 12.3, 10.9 s | 324, 260, 344 ms |
| `rejoin-land` | 15.8, 14.8, 17.0 s | 1,193, 1,254, 1,230 ms | Not during the storm | 949, 818, 786 ms |

The guess that a replica always catches up without it was [wrong for landings](bugs/replica-trails-a-landing-storm.md).

**It is back, for a replica that runs entries.** A replica no longer asks while it takes a snapshot, has diverged, or has published nothing for a second.
After a snapshot of under 15 s it runs the rest, where it would have taken another. These runs are from a busy machine, with three cores for the servers.

| Current after | `29f95cc` | Now |
|---|---|---|
| `rejoin` | | 6.8 s |
| `rejoin-land`, 300 bots | 8.2 s | 13.2 s |
| 400 bots | | 14.8, 11.7 s |
| 700 bots | 9.6 s | 25.8, 16.4 s, and twice only as the storm ended, at 36.7 and 31.5 s |

## Without the quadratic pull

A profile of the source showed what all the above had missed: it decoded a whole entry for each of its packs. With that mended, and landings [only redone](landing-index.md#redoing-a-landing), a replica needs no snapshot.
It still judged its pace by its first two seconds, and so asked for the throttle. It now watches for ten, and asks only if it would need over 30 more.

| `rejoin-land`, current after | `29f95cc` | `c4598b86` | Now |
|---|---|---|---|
| Servers and load on three cores of a busy machine | 19.0 s | 21.3 s, as the storm ended | 8.0, 9.0, 12.2, 13.6 s with the early throttle, and 9.4 s with none |
| Five cores of a quiet machine | 12.0 s | | 8.9 s with the early throttle |
| Only the servers on those three cores | 9.6 s | 16 to 37 s | 12.0 s with the early throttle. With the late one 12.5 s unthrottled, and 18.7 and 18.9 s |
| A core for each node, with stalls of the disk | 12.6 s, throttled | 8.0 s, throttled | 6.5, 8.4, 15.9 s, all unthrottled |

`rejoin` took 6.4 and 9.7 s, unthrottled. Where the nodes share cores, the returning one got only half a core of three, and two thirds of its replay is the check of the packs.
To be much quicker it would have to take the objects unchecked from a peer, as a refill does.
