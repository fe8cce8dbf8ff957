# A busy repository with one replica down

On the fleet, the busiest repository was slow for as long as a zone was away, and took the p99 to 644 ms against a calm of 178.
The question was what its coordinator and the other survivor then do needlessly. The answer is: little. With two replicas
every push needs both, so each stall of either shows, and the cure is to remove the stalls.

All runs had three nodes with a core each, a repository of 5,000 commits and 1,000 references, data in memory, and
`quorate bench delay --round-trip 6ms` before each node. A throw-away build counted runs, resends and claims.
The machine was busy with builds, so trust the counts more than the times. None of this was run on the benchmark's own machine.

## The stall

These are three alternating pairs at 900 pushes a second: 17 s calm, and then 17 s with one replica killed. Each cell has the p99s, in ms.

| | Calm | One down | Changes of coordinator in the calm |
|---|---|---|---|
| 0.8.0 | 69, 69, 65 | 1,028, 1,008, 1,080 | 1, 0, 1 |
| `db6ec39d` | 62, 63, 65 | 132, 152, 132 | 0, 0, 0 |

No push failed. On 0.8.0 the seconds with one down are as quick as calm ones, but for three, which come after about 25,000
pushes. That is when [thin packs were completed](bugs/thin-packs-complete-together.md), so the gain is most likely that fix's.
The calm half has no such moment, so the two columns do not differ by the dead replica alone.

## Suspects that were cleared

| Suspect | Measured |
|---|---|
| Ballots are sent again with their packs after 100 ms | None in 12,700 pushes at 330 a second with one down, though neighbours took the nodes' cores in bursts. A dead member already counts as having the longest backlog, which excuses the wait. No push was run twice |
| The same as a replica returns, while the coordinator gets a fifteenth of its core for 1.5 s | 179 and 777 resends in two runs of 5,000 pushes, which is 1 to 3% of the coordinators' messages. The stall, of up to 1.2 s, is the missing processor time |
| Work for the dead member | Its messages are dropped before they are encoded. The coordinator used 4.8 processor seconds in 19 s with one down, and 4.9 in 20 s of calm. The survivor went from 3.6 to 4.0, as it serves more reads |
| Dialling the dead member | 7% of the coordinator, but only because the delaying proxy accepts each connection, so that a handshake begins |

## One round where there are two

At 330 pushes a second and round trips of 6 ms, an entry is nearly always in flight, so only 8% of entries take one round.
A push waits a round trip for its votes, half of one for the entry in flight, and one for its own entry.
[A patch](experiments/own-votes-join-an-entry.patch) lets every ballot that has the own replica's vote join the next entry.

| Single runs, beside bursts of neighbours | Entries of one round | Median with one down, ms | p99 with one down, ms |
|---|---|---|---|
| Unchanged, with 6 neighbours | 6% | 50 | 203 |
| Unchanged, with 10 and a busy loop | 8% | 52 | 227 |
| The patch, with 10 | 93% | 38 | 222 |

It saves about one round trip of five, in the calm too, and nothing of the tail. It did not land. One replica's disagreement
about one push would cost the whole group its epoch far more often, and with one down the two replicas' syncs come one after the
other, which data in memory hides. It has not been through the simulator. It is the next thing to try for the median.

## Why the coordinator changed with no fault

Every change that was logged followed a mark of `slow network`, or was the handover back ten seconds later. Some marks were true:
the node was starved. Others said `takes=12ms others_take=0s`. A node reports its round trips to its peers, and that report was held
only to the other nodes' reports. One that has just started reports zero, and so does one whose being busy explains all its delay.
The limit was then the margin of 5 ms, which any longer link exceeds. So a sound coordinator could lose its groups just as a member returned.

The limit now also allows twice the round trip that the observer measures itself (`TestANodeIsNotSlowBesidePeersThatReportNoDelay`).
The cost: a far gateway no longer marks a node whose delay to its peers is under twice the gateway's own. Its peers still do.
In one run the false mark had happened to move the group off a node that was about to be starved, and its worst second was 441 ms
where the run without it had 1,169.

## What stands in the way

- With two replicas, a node that its neighbours starve stalls the repository, and no failover can help.
- A starved coordinator is marked slow after about 1.2 s, and a member that has just started needs a second more to agree.
- A run at 2,000 pushes a second collapsed before its fault, with a generator of one core and nodes at 80%. It shows nothing of this question.
