# The cost of a change of the map

## The problem

When a machine of 378 nodes was drained, a quarter of the nodes' extra processor time went to publishing and saving the map, and a tenth to copying.
Every node keeps every group's row, as control's backup, so each must do something for each move. It should not do more than take in those rows.

## What we found

54 nodes with 8,192 groups and no load, two of which were drained of 910 groups. The profiles cover the first 40 s, in one run of each build on a busy machine.
The later build also has other changes, to copying and to connections, which these functions do not call.

| Work that followed the fleet | Change | Processor seconds before | After |
|---|---|---|---|
| A node wrote both its files afresh once the appended rows were as large as the snapshot. A snapshot packs a group into a tenth of a row, so that came after about a thousand rows, and on all nodes at once | It waits for about as many rows as the map has, and each node for another number | 1.17 in saving, of which 0.67 in encoding | 0.39, and none |
| The planner planned afresh every 3 ms for each node, though a plan's cost follows the groups | It spends a fiftieth of its time on that | 1.08 | 0.34 |
| Each gateway walked all groups every second of a drain, to see which nodes hold any | A view counts them from its predecessor's counts | Too little to see here | |
| A bystander saved others' moves every 2 s, with two syncs | Every 10 ms for each node, from 2 to 15 s | Not measured: it begins at 200 nodes | |

The saved file may now grow to about 1 MB for 16,384 groups, so a start may have twice as many rows to read.

## Not done

- **Pacing an empty restart.** Its groups still all change at once. Each is short of a copy until then, and a node's 45 to 130 groups are few claims for each of its partners. It is the copying that must give way to pushes.
- **A node that keeps only its own groups.** That alone would make a move cost bystanders nothing, but control's recovery relies on whole copies.
- **`nodes drain` makes its gateway load the whole map once a second,** which took 2.5% of a core. It needs a fresh view to say that a node is safe to stop.

## What is left

Those moves still cost the nodes about 36 ms each, beyond idling, and roughly a third of it is in talking to control. The drain went in 330 waves of about three groups.
Each wave wakes a dozen nodes for reports, claims and stages that could be shared. Beginning the groups of one set together should share them, and has not been tried.
