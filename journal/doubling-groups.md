# Doubling the groups

This decision stands.

## The problem

By calculation, 16,384 groups give each of 10,000 nodes five. Balance then moves in steps of a fifth, and a refill has ten sources at most.
`init` can choose more, but a cluster that has grown could not.

## Options

| Option | Why not, or why |
|---|---|
| Stop the cluster and rewrite every key, as the design review proposed | The outage grows with the references and the history of the largest node |
| Follow with a second cluster that has more groups, and promote it | It needs a second fleet |
| Split one group at a time, with no restart | It is the only one with no pause. But the coordinator's terms, the replica's promises and recovery's holdings would each need a rule for a peer that has not split. Not built, for something that a fleet does three times in its life |
| **Split all at once, and restart each node's roles** | Chosen. Keys keep the group that the cluster was made with, so a node only copies its promises |

Safety needs no new argument. Both halves have had the same members and the same promises, so they are two groups that happened to be claimed together.

## What we first got wrong

All of these were found on paper.

- **The count in the cluster's row.** That row's version follows the clock, so `control set` after restoring an old snapshot would have halved the groups again. The count is now the version of a row of its own.
- **A barrier between nodes is enough.** A gateway carries configurations too. A node that was cut off from control could have promised one of the lower half to the whole, and the upper half would then have looked forgotten. Later versions now begin with the count.
- **Prepared rows mean nothing.** They did add to the sum of reopenings, by which a former disk may return.
- **Freezing the planner.** No state is needed for that: the last write is conditional on no row having changed.

## Measured

Six nodes, 2,000 repositories, 300 pushes and 1,500 reads a second, from 16,384 groups to 32,768. The machine's load average was over 70, on 32 cores.

| Run | The command, s | p99 of 20 s, ms | Refused pushes; reads | Broken promises |
|---|---|---|---|---|
| 1 | 4.8 | 2,594 | 1; 25 | 0 |
| 2 | 4.7 | 3,496 | 38; 253 | 0 |
| 3 | 5.5 | 2,212 | 0; 0 | 0 |

So it is a pause of three to four seconds there. The simulator does not double its groups, as the code that differs is the store's, the transport's and control's.
`TestGroupsAreDoubledAndThenMoveApartUnderLoad` checks a history on real processes, with a node and a gateway that are paused across a doubling.
