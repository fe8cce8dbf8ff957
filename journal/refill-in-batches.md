# A refill copies batches, and a move secures a group at once

**The problem.** On 378 nodes, 17,000 small repositories were not copied after 145 s, and copying was 14% of that machine's time. The rest was bookkeeping for each repository:
the coordinator settled it and secured it on three nodes, each of which loaded it and synced. The new disk loaded it, pulled its entries, ran every push again, and swept it each 50 ms meanwhile.

**The limit.** Such a repository is about 2 KB of objects and a few entries. Reading it takes about 0.15 ms and storing it 0.1 ms, so 20,000 need about five processor seconds in all.

## What it is now

| Part | How |
|---|---|
| Waiting | An empty replica is a name and a position, in the line of a peer that has it (`repair/refills.go`) |
| Copying | One request brings up to 24 whole repositories, and one write stores them (`store/small.go`). Nothing is run again: the state is checked against its id and digest, and each object against its CRC |
| Failures | Whatever a batch does not fill is repaired as before. That is the one rule for a large repository, a fork, damage, a dead source, a full disk and an earlier release |
| Moving | The listing settles each repository with nothing recorded, and one `SecureAll` names them all (`coordinator/quiet.go`). A member answers from its own listing |
| Pace | A group is claimed when its turn is near. Two moves are in their first second while pushes wait, and up to 16 otherwise. Comparisons leave a new disk's groups to the moves |

## Figures

Three nodes with one thread each share two cores, and hold 20,000 repositories in 2,048 groups. One restarts empty under 120 to 170 pushes a second, with five reads each.
Control, the gateway and the load share a third core. **The machine was busy with other work,** so only large ratios count. No push failed in any run.

| Build | Full after | The new node's processor seconds | p99 meanwhile, ms | Calm |
|---|---|---|---|---|
| Before | Over 60 s | Over 30 | 940 | 28 |
| Batches of 48, and `SecureAll` | 18; 17 s | 7.7; 8.4 | 2,190; 2,673 | 34; 33 |
| Batches of 24, late claims, two fresh moves, and no comparison at the start | 16; 18 s | 6.7; 7.8 | 561; 1,182 | 35; 24 |
| No comparison for `status` either, and a page is paced by its size | 13; 13; 16 s | 6.3; 7.3 | 165; 334; 266 | 33; 24; 24 |

With the machine twice as busy, and a calm p99 of 63 ms, the last build took 32 s with a p99 of 677 ms. Four times the pause for each page did no better there.

The second row made pushes wait longer than before. It did under a quarter of the work, but all of it at once.

One run of each setting, eight side by side on a quiet 32-core machine, showed which bound matters. Calm was 39 to 239 ms there.

| Claims ahead | Moves at once | Batch | p99 of the first three seconds, ms |
|---|---|---|---|
| All | 16 | 48 | 1,546; 1,400; 988 |
| 32 | 16 | 48 | 1,136; 1,267; 913 |
| 32 | 16 | 16 | 1,280; 1,081; 318 |
| 32 | 16 | 8 | 1,267; 988; 315 |
| 8 | 4 | 16 | 843; 1,125; 645 |
| 4 | 2 | 16, and two batches at once | 328; 266; 220 |
| 4 | 2 | 8 | 264; 303; 186 |

So neither late claims nor small batches help by themselves, and batches of 8 took over 30 s. A small window does, as it closes a loop: a move's messages wait in the queues that pushes wait in.
A rate with a floor cannot do that. The floor that finishes in time is also enough to fill the processors.

## What was tried, or guessed wrongly

- **A stream for a whole group.** A request with names is simpler, needs no resuming, and mixes groups, which have ten repositories here and 110 in the fleet.
- **Storing a batch without a sync.** Views read a snapshot's entries from the database, so the write must reach it before it shows.
- **Holding the replicas while their batch travels.** A hung source would then hold up a push that needs one. They stay free, and a late snapshot is dropped.
- I expected the copy to disturb pushes. It was the listings and the claims. A single `nodes list` made the new disk compare everything, and took the p99 from 120 to 1,377 ms.
- I took commits of 2 s for a timeout of the protocol. The first push after a change of configuration needs about seven round trips, and each waited in a queue.

## What still stands in the way

- **The p99 is not within twice calm.** A survivor's heap is 370 MB, and one collection on its one thread lasts 0.8 to 1.3 s, with up to 160 ms of assists. The collector's room follows the last cycle's rate,
  so one came 2.7 s after another when the refill began. The worst seconds fell at about those times. The refill's own garbage is about a tenth of a survivor's.
- **Every group changes its configuration twice,** and each change costs the group's next push a claim. With 16,384 groups on three nodes, control's members used a third of two shared cores for the first five seconds,
  and the p99 was 1.5 to 3.2 s, against 2.9 s before. Recovery also walks all of a node's groups after each change of the map. That took a fifth of a survivor's time, before the walk stopped allocating.
- Repositories with a Git pack or over 1 MiB of their own are still copied one by one. So is a fork that has been repacked with commits of its own.

## Forks

A fork's snapshot brings the objects that are in no linked pack. The receiver links to its own copy of the parent, which may have been pruned since, so it checks that it has all that those objects refer to.
A fork waits outside the lines while its head is on the way. Otherwise all the forks of a large parent would fail in the first second, and be repaired one by one.
Each still has its own links and writes, but those of a batch share their syncs. The rows of landings travel in the snapshot too.

One run of each build on a busy machine refilled 3,000 forks of four parents of 3 MB, a tenth of them with a commit of their own.

| | Syncs of the new node's log | Its processor seconds | Its peers' | Healthy after |
|---|---|---|---|---|
| One by one | 2,896 | 3.6 | 0.85 | 4.4 s |
| In batches | 964 | 2.5 | 0.24 | 3.0 s |
