# When a follower's checkpoint counts

## The problem

A follower keeps its place in the primary's feed in control, and its copies on its nodes. Snapshots of the two that were
[taken a second apart](bugs/rivals-skewed-snapshot-hides-missing-push.md) leave a place that claims a push which the nodes lack.

## Options

| Option | Why not, or why |
|---|---|
| Compare all repositories in every planned switch | A switch would take as long as a listing of everything, and the status would still be false before it |
| Compare whenever a gateway starts | Nodes can be put back under a gateway that keeps running |
| Have the checkpoint name the newest copy, as a cursor of the feed does | That proves one group. Machines are not snapshotted at one moment |
| Compare after any node's restart | In a fleet the comparison would never end, and the follower would never be healthy |
| **Compare unless a majority of every group has run throughout** | Chosen. A put-back takes a restart, and a lone node's old disk is noticed by its peers |

Only the last was built. Each node draws a number when its process starts, and gateways ask for it about once a second. Control has the last numbers, so that it works across a restart of everything.

Nodes that stopped together may return one by one, and each would pass for a lone restart. So nothing is noted while some group lacks a majority.

A planned switch asks the nodes once more after it has drained, so it does not rest on that second.

## What it does not cover

- It begins at level 14, since a gateway of 0.8.0 would take the others' checkpoints for those of another reopening.
- A machine that is resumed from a snapshot of its memory keeps its number.
