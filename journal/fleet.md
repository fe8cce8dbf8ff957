# What gave at fleet size

The figures are in [fleet-second-figures.md](fleet-second-figures.md). This is what had to change to get them. [fleet-first-figures.md](fleet-first-figures.md) has the earlier ones, and [slow-nodes.md](slow-nodes.md) the later changes.

## Heartbeats cost more than the work

With three nodes every pair is always busy, and traffic is its own heartbeat. With 1,100 there are about
48,000 pairs of nodes and 1,100 for each gateway, and most carry a message now and then. Each message
kept its pair pinging for 400 ms: ten round trips to follow one. This was found by arithmetic and not run at full size.

Now a pair is pinged only while its last message is unanswered, a call waits on it, or it was used in 6 of
the last 20 ticks. The last case keeps failover as quick as before on a hot repository. A quiet pair learns
late of a silent peer, so one peer's silence has all the others pinged: machines and zones fail whole.

Redials had the same shape. A lost zone leaves each node 44 absent peers, and at ten tries a second that
is 300,000 dials a second. The gap now grows by 20 ms for each absent peer, up to a second.

The simulator's schedule shifted with this change, and showed an unrelated fault. A coordinator that could
reach no majority kept the loyalty of those it did reach, and in a move of five replicas the rest were
too few to claim. It now hands the group over.

## 300 nodes on too few cores

This is the worst size for connections: 16,384 groups tie each node to half the others. On about five cores
it never came up. Profiles showed four loops in which slowness made more work:

| Loop | Change | Seen afterwards |
|---|---|---|
| A handshake timed out after 5 s and began again | It gets 30 s | 6,100 timeouts became none |
| A process that was behind pinged at each tick, and each ping needed an answer | Pings back off, and being behind asks for none | 336 batches a second from each node became 88, but 490 in a later run |
| Each tick looked at every peer | It looks at a list of those in use | A quarter of a node's time became 9% |
| Control answered in over 2 s, so its clients reconnected, and 45% of its time went to handshakes | Patience doubles after each round of timeouts | Not measured apart |

It was not enough. 300 nodes still had not settled after a minute; 120 took 19 s. Control gets one
process's share of the cores there, and every pair costs two handshakes, since both sides dial at once.

## 1,100 nodes on one machine

Each of these was a loop in which slowness made more work. A machine that is far too small finds them all. Other work shared it in most of these runs.

| Seen | Cause | Change | Afterwards |
|---|---|---|---|
| Not started after 150 s, with 18 cores busy | The first nodes redialled the absent, and a lone message kept its pair ticking for 400 ms | A node that is refused waits to be called. An answer is followed by no ping | Started in 144 s; an idle node took 0.7% of a core, not 1.7% |
| 200 pushes a second had a p99 of 3 to 4 s | One timeout of control made a node load all 17,000 rows, 43% of its time, which caused the next timeout | Control's head has a random value. If it and the view are unchanged, nothing is loaded | 300 a second at about 17 ms, with one thread a node |
| `status` said that every node was down | Its own 200,000 messages made them seem silent | Spread the comparisons, and wait out a silence | **Not enough:** `status --wait` kept the machine full for five minutes |
| | Every pair compared itself | Each node first gives a digest for each peer, and only pairs that differ compare | Healthy in 48 s; `status` in 0.3 s |
| A paused zone's return failed 19,000 requests, and 1,000 pushes a second collapsed to 195 | A second's silence closed a connection, and the handshakes silenced more peers | A peer whose kernel still acknowledges keeps its connection for 30 s | No failure; 1,000 a second at 266 ms |

A fleet cannot batch: each message has its own system calls. So a quiet repository's read went from eight messages to four,
by asking a bare majority and letting the read ride on the probe. The price is 15 ms when the chosen replica has just gone silent.
Letting a settle ride on the first vote would save a cold push four of about twenty messages. It was not built.

Scaling cannot be measured on one machine. With three nodes to a core, 3, 12 and 48 nodes gave 737, 2,147 and 4,405 pushes a second.
We blamed the shared disk, but in memory the ends were 1,076 and 8,129: a core does half as much once all the others are busy.

## A zone's return, on separate machines

The one machine hid this, as a paused process keeps its connections. After a real partition, at half the peak rate, the cut failed nothing,
and the healing failed 20,000 requests over twelve seconds. Two causes were found by reading, and changed together:

- Any peer's coming up made every open probe and poll ask again. A gateway saw 352 come up, with thousands of probes open. A call now heeds only its own nodes.
- Some 46,000 handshakes began within a second. With over 16 peers absent, each pair now redials after its own 1 to 8 s.

The same run then failed nothing, and was calm in five seconds. At the peak rate, failures fell from 267,000 to 2,800.
The price is that a gateway which was cut off from a whole fleet needs up to 8 s to reach all of it again.

## Idle memory

A node that had just taken 5,000 repositories sat at 390 MB. The collector's headroom let the runtime keep
garbage, and the object cache never emptied. Freeing memory once allocation stops gave 227 MB, 160 MB
after idle repositories were dropped, and 127 MB with the cache aged too. A wrong guess: emptying the cache
when no repository is in memory did nothing, as the scrub always has one.

## Listing

Every page of `repo list` asks every node. At 1,000 names a page, 1.8 million took 83 s on three nodes, and
would be two million requests on the fleet. A page may now hold 20,000, and the fleet lists them all in 30 s.

## At ten times the fleet

11,000 nodes, 18 million repositories and 50,000 pushes a second. These are estimates, in the order in which they give.

| What | Why | Way out |
|---|---|---|
| The hottest repository | Under Zipf's law it takes 6% of all traffic, whatever the fleet's size: 2,900 pushes and 14,000 reads a second on three nodes | Pin it to machines of its own |
| The number of groups | 16,384 are 4.5 a node, so one more is 22% of a share, and a node repairs from 9 peers | Make the cluster with 131,072. The count cannot change later, and the map's checkpoint would pass the 1 MB at which it is no longer kept |
| Control's reports | 3,700 a second, where 3,900 were measured. A restart of everything is 11,000 handshakes and loads of the map | Report every 10 s, or once a machine |
| Gateways times nodes | 160 gateways hold 1.8 million connections, each pinged every 10 s: 1,100 pings a second in each gateway, and no batching left | Route by group, so that a gateway serves a part of the fleet |
| `status` and `repo list` | One gateway asks every node | Ask through one node a zone or machine |

A node's own work does not grow: it has about 90 peers and 5,000 repositories at either size.

Those figures are of `132812a`, and their comparison of processor time is of `6df6f7f` and `aab623d`.
