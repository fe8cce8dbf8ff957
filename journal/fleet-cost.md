# A change of the map costs its own size

This decision stands.

## The problem

Replacing one machine among 1,100 nodes raised the whole fleet's p99 to over a second, and 1,100 empty nodes on one machine never became healthy.
We profiled both again, since recovery had been redesigned. In a drain, 56% of a bystander's time went to walking its dormant groups, 14% to finding its peers and 8% to copying the map.

## A drain

Fifteen nodes drain a dead one with 1,249 groups, while three nodes have about 45 groups each, as in a fleet. The machine was busy, so these are rough.

| Build, each with those above it | The drain | A small node's use meanwhile |
|---|---|---|
| Before | 16 s | 0.085 core |
| Views share their trees, the map indexes a node's groups, and foreign rows are saved every 2 s | 16, 9, 10 s | 0.021, 0.020, 0.022 |
| The planner carries out one plan, and a node skips the stages that a move has passed | 11, 9, 13 s | 0.022, 0.024, 0.025 |
| A node pauses its watch while none of its groups moves | 9, 9 s | 0.020, 0.023 |
| It pauses even then, and appends to its saved map after a start | 9, 9, 9 s | 0.014, 0.015, 0.017 |

We first took the small nodes for pure bystanders. A profile showed that each finishes a few moves, as most nodes do when a fleet loses a machine.
So the pause only paid once it held for them too. It delays a stage of such a node's move by up to a second.

A node still gets every row, because its copy is control's backup. A key for each node, written with the rows of its groups, would end that.
We did not build it: it splits the watch in two, and leaves only the gateways with a whole map.

## A start

On 140 nodes and three cores, which is the ratio of 1,100 on 24, the load fed itself. Starved nodes seemed down and were declared absent. Their keepers seemed down too,
so the notes were voided. Each void loaded the whole map and had every node save a row. Each broken watch loaded the map again.

| Build, each with those above it | Healthy after | Processor time for a node | Absences withdrawn |
|---|---|---|---|
| With the first two changes above | Not in 70 s | Over 1.5 s | 9,472 |
| A void reads one row; a watch resumes; status compares digests first; handshakes take turns; a start allows time for each peer | 60 s | 1.23 s | 5,059 |
| A declaration waits longer while many peers are slow | 51 s | 1.01 s | 3,240 |
| Ticks follow the length of a silence; a start allows twice that time | 45 s | 0.84 s | 974 |

These are single runs, and we did not measure the changes of the second row apart.

**At full size it is not enough.** `scripts/fleet` with 1,100 nodes on 32 cores was stopped three times before the fleet was healthy:

| Build | Stopped after | Absences withdrawn | Connections ended |
|---|---|---|---|
| `a53a5087`, with only the first change of the drain | 130 s | 34,350 | 23,534 |
| All changes, on a host that stole most of the processors | 122 s | The run shows nothing | |
| `cca3b8ed`, with all changes | 121 s | 6,687 | 10,256 |

After 80 s of the last run, nodes spent a third of their time loading the map row by row, and control half of its time on their transactions.
Our guess is that voids keep the checkpoint out of date, and that loads which time out are made again. It has not been tested.
The small model did not show this, as its control had far fewer nodes to serve. [fleet-start.md](fleet-start.md) has what we found.

## Control's load

A write used to end a node's rest, so that control had each watermark within 3 s. Peers and gateways now hold the fresh ones, and rule 20 needs neither.
So writes are no news. As a dead node is then missed later, rests are a quarter as long below 3,600 nodes.

## What is left

- Gateways keep idle connections for messages, though they close those for streams after a minute. A gateway must greet a node that restarts (rule 16),
  and a closed connection would cost a push a handshake, or a timeout if the node had died. By arithmetic, no pair is idle for long at the planned load.
- Moves are paced by their number, and only their copies by what pushes feel. With 90 nodes on a busy machine, draining ten of them still failed 13 pushes. [They are now paced](giving-way.md).
- The planner looks at every node each second, and plans the whole fleet when a node changes. A gateway's `status` does too.
- A node scans one counter for each group at a report and a survey, and loads the whole map at its start.
