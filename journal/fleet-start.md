# A fleet that is short of processors must not make more work

This decision stands.

## The problem

1,100 empty nodes on one machine of 32 cores were not healthy after two minutes. We profiled 16 of them, and control, every ten seconds. The nodes had all but started after 35 s.
What followed was loops in which slowness made more work. Control spent two thirds of its time reading all 17,000 rows, and its planner began ten terms.

| Loop | Change |
|---|---|
| One changed row made the checkpoint useless, and loads that timed out began again | A load reads the checkpoint and the rows changed since. Equal scans share their work |
| The planner gave a slow control 2 s. Its next term had every node resynchronize and report | It has a node's patience, which grows with the fleet |
| `status` gave digests a second, and then had every pair without one compare itself | A node that gives none in 3 s counts as down |
| A node declared peers absent while it was still connecting | It waits for as long as it keeps reaching more |
| A handshake's turn ran out by the clock, so both sides of most pairs dialled | The turn counts ticks, which come late in a starved process |
| Some 600 pairs a second found each other slow, and each was then pinged for up to minutes | A node with many peers takes five such samples a second |

## What each gave

These are single runs. The small model is 140 nodes on two cores of a busy machine, with 4,096 groups.

| Build, each with those above it | Small model: healthy after | Absences withdrawn | 1,100 nodes on a quiet machine |
|---|---|---|---|
| Loads from the checkpoint | 58 s | 3,700 | 299 s |
| Patience, `status` and connecting | 48 s | 810 | |
| Turns that count ticks | 42 s | 600 | |
| Shared scans, and the changes in [giving-way.md](giving-way.md) | | | **39.6 s** |

The two large runs are not alike. Before the second we touched 64 GB of memory, as a new virtual machine is slow at that. In the first, the host also stole a sixth of the processors.

The second run did not reach its end in the 340 s that it had. Making 50,000 repositories took 200 s. Killing ten nodes just afterwards, at 500 pushes a second, failed 2,332 pushes.
Most were refused by gateways to which the script had given a thousandth of the machine's memory, but the median wait was 4.7 s. The nodes' return failed none. The bound on samples came after this run.

A third run had that bound, and 10,000 repositories. It was healthy after 36.7 s, and a machine's death and return failed nothing. A silent zone then failed 2,454 pushes in ten seconds.
Requests were still failing when the zone returned 70 s later, and the run was stopped after 290 s. We have no profile of that.

## Stub nodes

[The table below](#on-a-quiet-machine) has the run on a quiet machine. It was stopped before 9,900 nodes were healthy again after a restart of all controls, which they had been given under a minute for.
On a busy machine an idle node took 0.0043 core against 0.0033, and control made 151 and 141 writes a second. There one start was not healthy after ten minutes, and a drain cost control its leader.
Both came before the last changes, to `status` and to a bystander's pause. A bystander still costs 2.4 times as much at the larger size. We did not profile it; its map is eight times as large.

## Wrong guesses

- We took the loads of the map for the whole cause. With only those mended, the fleet needed five minutes.
- Listing changed keys is cheap for one node, but etcd walks all keys for it. With 9,900 stubs that filled three controls, and 7 GB of one's memory.
  Replaying a watch would cost only the changes. But its end shows only by a progress notice, and it fails after a compaction.
- Comparing only with peers that are up would save a start one comparison in two. A scenario of a hung disk failed with it, so we left it out.

We never found why nodes that had a map loaded it again in these runs. The small model did not show it.

## On a quiet machine

The real processes had four threads each. These are single runs, side by side on 32 cores.

| Measured | 1,000 nodes | 9,900 nodes |
|---|---|---|
| Healthy after | 9 s | 36 s |
| An idle node: cores; memory | 0.0030; 45 MB | 0.0023; 139 MB |
| A bystander while 20 nodes are drained: cores | 0.011, for 10 s | 0.026, for 34 s |
| Each control's cores: idle; in that drain | 0.14; 0.8 | 0.38; 1.6 |
| Control's writes a second: idle; while every stub reports writes | 52; 52 | 159; 89 |
| `quorate status` | 0.9 s | 2.3 s |
| A page of 20,000 names: the first; later ones | 0.5; 0.2 s | 4.3; 1.1 s |

By calculation, listing 20 million repositories takes 18 minutes. A gateway that lists needs two open files for each node.

Under `scripts/fleet`, 1,100 real nodes were healthy after 37 and 40 s. They bore the loss of a machine. That of a zone overloaded them for minutes, and the script has not run to its end at that size.
