# What an idle fleet costs control

These decisions stand. With 1,100 idle nodes control writes a twentieth of what it did, and uses a sixth of the processor time.
The target for the time was a tenth. What the nodes add fell by more than that, but etcd's own cost did not.

## The problem

Every node read and then wrote its report every 3 s. On the fleet that was 370 writes a second and 2.3 cores, with nothing to say.
After a restart one member had 1,107 connections and the others 45, since a client stayed with the first member that answered.

A report has three jobs: it records the watermark (rule 16), it shows that the node lives, and its read checks the node's watch.

## Options

Only the last was built and timed.

| Option | Why not, or why |
|---|---|
| Report every 30 s | Control's record of a busy disk would be ten times as old, which weakens rule 16 |
| A lease for liveness, and a write only for news | Still a request from each node every 3 s, and a profile showed that waking up is most of a request's cost. A stall of etcd would also expire thousands of leases |
| Send reports to the planner, which writes them in batches | It would help a busy fleet too. But it is a second service, and with an operator's own etcd the nodes have no address for it |
| **Skip a report that control already holds** | Chosen. A watermark that rises is reported as soon as before. Each report says how long a rest may follow, so the planner needs no guess |

The price is paid only by an idle node in a large fleet. Its death, or a member of control that hangs with its connections open, is noticed up to 90 s later.
Meanwhile its map and tables may be that old. A gateway that asks nodes for the tables takes the newest of five.
A dead machine is still noticed in 8 s, by TCP's keep-alive, and a member without a leader ends its watches.

## Figures

`go test -v -run XXX -bench Fleet -benchtime 1x ./internal/control/clustermap -nodes N` runs three controls and stub nodes.
The machine was heavily loaded with other work, so trust the counts. The times moved by a third between runs. All are for the three members together, in a second.

| Nodes | State | Writes before | After | Processor ms before | After | kB to disk before | After |
|---|---|---|---|---|---|---|---|
| 1,100 | None running | 1 | 1 | 180 | 113 | 942 | 776 |
| 1,100 | Idle | 316 | 18 | 1,131 | 189 | 2,713 | 336 |
| 1,100 | Busy | 347 | 361 | 752 | 1,180 | 2,287 | 2,761 |
| 10,000 | Idle | Did not start | 144 | | 1,356 | | 1,764 |
| 10,000 | Busy | | 3,009 | | 5,581 | | 10,773 |

With no node running, the planner's heartbeat lists them all as silent, which is most of what goes to disk. The members' own cost fell with ticks of 100 ms in place of 50,
and a commit of the database once a second. A busy fleet gains nothing, and 10,000 busy nodes were near the limit: they need 3,333 writes a second.

When a third member came back 10 s after the others, the busiest had 411, 662 and 710 of the connections in three runs. In three runs since, it had 402 to 426.

## What grew faster than the work

| Seen | Change |
|---|---|
| After a restart or a change of planner, every node loaded every row | The planner stores a digest with its checkpoint, and a node with the same loads nothing |
| Each finished move read the key of every node's report | It reads those of its members |
| 10,000 nodes gave up after a second or two and reconnected. A quarter of control's time went to handshakes, and busy nodes got 228 writes a second through | A node's timeouts grow by a millisecond for each node. The next run got 3,009 through, though on a quieter machine |

One case is left. While rows are changing the digest is not exact, so a change of planner in the middle of a drain still has every node load the map.
