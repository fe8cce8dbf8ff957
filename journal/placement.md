# Placement, and what control stores

Figures are from `go test -bench . ./internal/control ./internal/placement` on a shared 32-core virtual
machine, so they show sizes and ratios, not limits.

## Choosing nodes

The needs: zones, machines, weights, pins, loads within 10%, and little movement.

| Option | Verdict |
|---|---|
| Weighted rendezvous hashing, or CRUSH | Not built. It needs no stored map, but rule 15 needs a row a group anyway. At 1,100 nodes each holds 45 groups, so random placement has a deviation of √45, or 15%: about half the nodes would miss the 10% |
| Compute each node's share, then fill it | Not built. With unequal zones, shared machines and pins, the shares are themselves a flow problem |
| Greedy descent from the present layout | Chosen |

The plan first mends what must change, giving each place to the emptiest node in the least crowded zone.
Then it moves groups from the fullest node to the emptiest while that lowers the sum of load² / weight
by more than 2%. No share is ever computed, so a share that cannot be reached needs no special case.
Ties are broken at random from a fixed seed. That gave a node's 45 groups over 70 different peers to
repair from, which [proved too many](few-partners.md).

In all 16 tested changes (add, double, drain and replace, at 4, 12, 50 and 1,100 nodes) the copies made
equal the growth of the nodes that grew, which is the least for that end state. At 1,100 nodes the first
placement takes 30 ms, a plan at rest 6 ms, and 300 new nodes in one zone 95 ms.

The plan is cheap and pure, so the planner keeps no queue: it plans again whenever anything changes, and
counts moves in flight as done. `status` runs the same plan, and so cannot call a cluster healthy in the
moment before the planner notices a new node.

Moves are limited by repositories, not by groups. A fixed 4 groups a node suits the fleet, where a group
holds 110 repositories. But a fourth node in a new cluster takes 12,000 nearly empty groups, which would
be 3,000 rounds. With the limit in repositories that took under 3 s.

A wrong guess: a node with a new disk first went through the general plan like any other. With a
rebalance pending, the plan preferred to send some of its groups elsewhere, where they waited for room
with a copy missing. Now a new disk takes all its old places first.

## Getting the map to 1,100 nodes

| Step | First way | Now |
|---|---|---|
| Load | Read 16,384 rows: 50 ms, 2.2 MB | Read one compressed checkpoint: 3.7 ms, 340 KB |
| Save one change | Rewrite the file: 25 ms, 340 KB | Append a frame: 0.5 ms |

Both first ways remain as the fallbacks, and in the benchmarks. The checkpoint is used only if no row
has been written since. Pages of 64 groups a key were considered instead: they load well, but each move
would send about 4 KB to every process rather than one row.

Reports are outside the watched keys, so only the planner sees them. Three members took 3,900 a second,
and the fleet sends 370. At ten times the fleet that is what gives first: reports would have to slow to
one in 10 s. Also 16,384 groups would be under 5 a node, too few to balance, so it needs more groups.

etcd's client spreads requests over all members and waits for those that are down, so one paused member
would delay a third of all reports. Ours keeps one connection and moves on after 2 s. It does not move on
when only its caller has given up: a slow control would then be hit by 1,100 reconnections.

## Losing control's data

A snapshot alone is unsafe. Restore a group to {A, B, C} after it has moved on to {A, D, E}, and B and C
are a majority that knows nothing of recent pushes. So the nodes' caches are the backup, by one rule: a
client that holds a newer row than control does writes it back. Restoring a snapshot is that same rule,
and rebuilding is the case of an empty control. Four things make it safe:

1. A process saves a configuration before it acts on it.
2. The first write-back stops all moves until every node has been heard. Versions then jump by 2²⁰, past
   any that was issued and that nobody remembers.
3. Even with no write-back, the planner changes a group only when most of its members have compared
   their rows with control's in this reign. A newer configuration needed one of them to take effect.
4. `Moved` likewise needs reports from most old members since its caller last connected. Without that, a
   node that missed an abandonment could finish the move on a control that had forgotten it too.

The limit: a node can also learn a configuration from a peer, and does not save that. If it is the only
one of its group's majority that knew, and control goes back in time just then, 3 and 4 miss it.

An empty member of etcd must not vote under its old identity. It asks its peers' ports: if any has a
cluster it has itself removed and added; it founds one only when all say that they are empty too.

## Asking who is up

Heartbeats with leases would show a killed gateway as up for their whole lifetime. Dialling each gateway
needs routes and certificates between gateways. `status` instead writes one key, and gateways and
controls, which watch it, each write back. The price is that with control down gateways are unknown.

## Hot repositories

**Problem.** Under Zipf's law the busiest of 1.8 million repositories takes 7% of all traffic, which is 25 times a whole node's share.
Placement counted groups, so that repository kept 44 groups of neighbours, and could share a machine with the next busiest. Only an operator's pin helped.

| Question | Options | Chosen |
|---|---|---|
| What is hot? | A fixed rate of requests; a multiple of the mean; a share of the node's processors | The share. A rate that fills two cores is nothing on 32, and in an idle cluster anything is many times the mean. The node divides its processor time by requests, sampled one in 16, so the protocol knows nothing of it |
| Who decides? | Each plan, from the reports; a row in the map | A row. `status` runs the same plan on a gateway, and a new planner must not move thousands of repositories back because it has heard nothing yet |
| What moves? | The hot group; its neighbours | Both, for different ends. Moving the group copies 110 repositories, but every node has neighbours, so it only serves to part two hot groups. Room comes from moving the neighbours, which copies about 15,000 |
| How? | Sizes for groups in the balancing; a tiny weight for the hot group's nodes | The weight. Balancing already empties such a node as far as the rules allow, and needed no new case |

Half an hour was the first time to cool. A monorepo that is busy by day would then have moved 15,000 repositories twice a day, so it is three days.

The property test found a plan that never came to rest. Where a zone could spare only one node, the first member was reserved, and
spreading the homes then changed which member was first. The choice now ignores the order.

## Control's own costs

From `go test -bench . ./internal/control/...`, on a 32-core AMD EPYC virtual machine
that was running other work, with three members of control in one process.

| Work | Takes |
|---|---|
| Plan for 1,100 nodes | 23 ms |
| Fetch the map of 1,100 nodes | 3.7 ms and 340 KB, and 16 ms to decode |
| One report from each of 1,100 nodes | 0.28 s |
| `status` at 1,100 nodes, apart from waiting for the nodes | 0.11 s |
| Control's part in a new disk in a cluster of three (16,384 rows, twice) | 1.1 s |
