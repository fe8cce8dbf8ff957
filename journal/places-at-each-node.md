# The gate counts its places at each node

This changes [the line](one-line.md). Saturated or silent nodes now cost only the repositories that need them.

## The problem

A gateway had one count of the work in hand. A request kept its place for as long as its own nodes' backlog explained the wait, and every newcomer was compared with that one count.
So requests that waited for a few nodes filled the places of all, a line stood, and the gateway took that for an overload.

- On 1,116 nodes, a zone's cut had 19 pushes told `busy` by gateways whose processors were not full.
- On nine machines of which three were saturated, gateways that were half idle told a fifth of all pushes `busy`, on every repository.

By Little's law, 512 places serve 4,700 requests a second only while each takes under 109 ms, whichever of a thousand nodes it waits for.

## The design

A request holds a place at the gateway for as long as the gateway's own backlog explains, and one at each of its nodes for as long as theirs does. A newcomer needs room at the gateway and at the middle one of its three nodes, since a majority can do without the fullest.
With three nodes in all, that is the old rule. While there is room for anybody, nobody's nodes are looked up, and such work counts at every node until it has taken 20 ms.

All busy nodes together have 4,096 places. We first left that out: in the model of an overload of a thousand nodes, a gateway then had 10,292 requests in hand, and the nodes were a second behind.

There is still one line. Three things keep it from joining the fates of unrelated nodes, and each was found by a failing run:

| Fault | Rule |
|---|---|
| A call that met a full gateway for a moment was refused for the length of a line that stood for other nodes | It is judged only by those whose nodes had room too |
| It then stayed behind the first in line, which waited for saturated nodes, until it was refused for its age | Each tick starts those who could have passed |
| A request counts at all of its nodes, so a sound node that shares groups with two saturated ones seemed full | Nodes whose backlog is far shorter than that of the first in line keep all their places |

## Options that lost

These were dropped by reasoning.

| Option | Why not |
|---|---|
| More places in a larger fleet | One busy repository would get them all, and bury its three nodes |
| Places for each group | A node has dozens of groups, so an overload of the whole fleet would have no bound |
| Counting a request at its first node only | Three nodes would get three times the places |
| A line for each node | Tenants' shares would have to be kept across a thousand lines |

## Results

Nine nodes and one gateway took 700 pushes and 3,500 reads a second for 8 s, evenly over 2,000 repositories. Three nodes shared one core with 20 busy loops. Each row is one run, on a busy machine.

| Build | Failed pushes; reads, on the quarter of the repositories that have no copy there | On the others |
|---|---|---|
| Before | 42; 568 | 522; 6,306 |
| Places at each node | 3; 21 | 374; 4,933 |
| With the first rule above | 7; 82 | 470; 5,604 |
| With the second too | 0; 0 | 278; 4,084 |

The third rule was found by the tests' model. With nine busy loops, the old build failed 192 pushes and 4,105 reads, and the second row's none.
In the model of a zone's cut, one count for all nodes refuses 46,490 of 50,000 calls, and the new rule none. That model gives every node a backlog of 200 ms, which is worse than the fleet had.

## What is left

A repository with one replica on a saturated node is not held back, even if that node is its coordinator. Its pushes are then bounded only by the coordinator's own refusals, until the group moves.
