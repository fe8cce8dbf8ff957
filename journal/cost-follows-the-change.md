# A step of recovery costs what it changes

This decision stands. It follows [refill-in-batches.md](refill-in-batches.md).

## The problem

Three nodes with a core each hold 20,000 repositories in 16,384 groups, and one returns empty. The map then changes several times a second, by a few groups each time.
After each change, several parts of a node went through all of its groups. These are processor seconds in a profile of 25 s, before and after the first two rows of the next table.

| Walk | A survivor, before | After | The new disk, before |
|---|---|---|---|
| Looking for notes that are due (`Recovery.declare`) | 1.31 | Under 0.16 | |
| Listing the groups by peer (`Recovery.sharedWith`) | 0.53 | Under 0.16 | 0.46 |
| Sweeping every watched repository each 50 ms | 1.00 | 0.17 | 1.95 |
| A report to control, which each finished move causes | 0.82 | 0.20 | 0.40 |
| Looking for groups to claim | 1.26 | Removed later, with the changes to moves | 1.07 |
| The copying itself, for comparison | 0.81 | 1.25, at a higher load | 2.83 |

## What it is now

| Part | How |
|---|---|
| The map | It remembers which of a node's groups each change was to (`protocol/nodeindex.go`). A reader keeps a count, and asks what has changed since |
| Groups by peer | `protocol.Sharing` follows that for the recovery, the finder and the map's client, which each had a walk of their own |
| Notes | An outage has a line of the groups that may lack one. A change of the map adds its own groups, and only a change of keepers adds all |
| Renewals | A note is renewed only if the new one would last longer. One from a joint configuration would not, so a refill declares nothing |
| Timeouts | A timing wheel (`replica/sweep.go`). A repository that only keeps entries and runs is swept every 1.6 s |
| Reports | The store keeps the promises that the map has not reached, and the replica its spare groups and its repairs with a setback |
| A restart | A review skips the waiting groups while every member is being asked, and checks only changed groups among those that lack something |
| Batches | One takes a part of a turn of the pace by its size. A move's only repository is copied, where its pushes used to be run again |

**Options that were not built.** Spacing the reviews further only delays notes, and leaves each review as long. Handing each reader the groups of `MapChanged` misses the configurations
that arrive in messages. A list of subscribers would need them to unsubscribe at the end of each run. With a count, the map needs to know no reader.

## What each gains

Each build ran three times, five side by side on a quiet machine of 32 cores, at 1,500 pushes a second. That is close to all that two nodes can do there.
The figures are for the 28 s after the empty node's start. Other changes lie between the two halves of the table, so compare only within a half.

| Build | Failed pushes | Median, ms | p99, ms | Repositories copied |
|---|---|---|---|---|
| Before (`fe5ed484`) | 13,775; 5,522; 5,294 | 534; 96; 145 | The timeout | 16,345; 17,740; 17,915 |
| Following the map's changes | 13,211; 4,521; 4,570 | 388; 68; 99 | The timeout | 17,112; 18,114; 18,028 |
| And the wheel and the reports | 5,523; 3,555; 3,578 | 112; 104; 62 | The timeout | 17,974; 17,463; 18,066 |
| With one round in moving groups, waves and a smaller heap (`f095b714`) | 2,831; 0; 0 | 206; 31; 31 | The timeout; 528; 416 | 5,904; 8,807; 8,233 |
| And no renewal in vain | 0; 0; 0 | 31; 33; 27 | 446; 412; 513 | 9,703; 7,471; 10,096 |
| And small batches that share a turn | 0; 0; 0 | 33; 31; 31 | 651; 572; 544 | 8,097; 8,293; 9,060 |
| With cheaper moves too (`1b342773`) | 0; 0; 0 | 36; 41; 34 | 362; 493; 493 | 17,245; 14,941; 18,574 |

The host held up the first run of the first, second and fourth rows, which ran together. In the others, the first two changes each spared about a fifth of the failures, and neither was a cure.
**The renewals and the shared turns gained nothing that these runs can show,** and the p99 was higher with the shared turns. The coordinator's window was the limit in those builds.
They stay because the work is gone by count: no declaration for each wave, and 26 turns where there were 120.

The cheaper reviews after a plain restart were a tenth of the returning node's core in a profile, but did not show in its p99 either: 705, 518 and 106 ms before, and 210, 355 and 196 after.

**What it costs.** A run or an entry that is kept in vain is let go up to 1.6 s later. A stale replica that nothing asks for learns that a member has died, and so becomes more urgent, as much later.
Each list of groups by peer keeps a pointer for each group.

## The copy, and its limit

A repository here is about 6 KB of objects and a few entries. A source reads it in 80 to 125 µs, nearly all in lookups of its entries and reads of its objects, which lie scattered in the log.
The receiver takes 140 to 160 µs, of which a third is four lookups in the database that find nothing: two of the row, one of the contents and one of the rewinds.
So 20,000 cost about 5 processor seconds in all, and without those lookups they would cost 4.

They were left. To skip them the store would have to trust that a repository without a row has no keys, which some thirty writers would all have to uphold, and the gain is 4% of one core for the length of a refill.
A batch is checked as before: its state against its id and digest, its entries as one chain, and each object against the checksum that it got when it was pushed. Its objects are not hashed again.

## A zone's death and return

Twenty-four nodes held 5,000 replicas each in 45 groups, as in the fleet, at 200 pushes a second. In one profile of the 16 survivors, **no walk showed after the kill.**
They went from 1.2 cores to 1.55, which is the dead zone's share of the reads and the coordination, with 2.2 in the first half second. Dialling the dead took 2% of their time.
At the restart they had about 1.2 processor seconds more to do, of which handshakes were 0.21, listings for holdings 0.09, recent changes 0.07 and measuring the groups 0.07.

**Wrong guess:** that these walks were what a zone's death costs the fleet. A node there has 45 groups. They matter in a small cluster, where it has all 16,384.

## What still stands in the way

- A restarted node and its peers still list each group that differs: 0.3 s on each for 16,384 groups.
- A move lists its group twice on each member, for `List` and for `SecureAll`. That is 2 to 4% of a survivor's core.
- A keeper writes all of its notes for each declaration, and a report carries all of the node's groups.
- [The first seconds of a refill on shared cores](bugs/zone-empty-restart.md).
