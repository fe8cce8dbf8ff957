# Few partners

## The problem

Placement scattered on purpose, so that a node could be repaired from many others. Among 1,100 nodes each had 84 partners, and among 378 each had 163.
Every pair keeps a connection, notes the other's absence, withdraws that note and compares data, all at the moment of a fault.
[On 1,116 nodes](where-the-time-goes.md) a zone's return ended 73,000 connections and failed 6,600 pushes. Two rounds of pacing had not cured it.

## The design

Groups share a few sets of members, in the manner of copysets. No list of sets is stored: a set is whatever groups have the same members now.
So the plan is still a pure function of the map, and pins, hot groups and full disks are just small sets.

- A new fleet places four sets for each node as widely as before, and deals the other groups to them.
- A group that must move goes to a node that is a partner of its other members already, until that node is 9% over its share.
- Balancing moves as much of one set as it can, and only for a node that is over 10% from its share.
- Gathering moves groups of a node with over 20 partners from its small sets to larger ones. The sum of the sets' squared sizes rises with each move, so it ends.

| Not built | Why, by reasoning |
|---|---|
| Move only whole sets | With four sets, a drain leaves four nodes 25% over their share. Evening that out between sets copies two or three replicas of each group |
| Cells, in which any node may stand with any other | A lost node's groups stay in its cell, which is then a third fuller in that zone |
| A stored list of sets | A second map, which pins, declined groups and abandoned moves would all contradict |

## Even loads or few partners

A lost node's groups must go to about 1/slack others, if none is to end up more than slack over its share, and each of those gains partners.
So the slack sets the number of partners in an old fleet, and the first placement hardly matters.
In these runs of the plan, 1,100 nodes lose 110 and gain 110 each year. Copies are for each change, in shares of one node.

| First sets; limit of partners; slack | Partners after 1; 4; 8 years | Most | Loads | Copies in the last year | The worst change then |
|---|---|---|---|---|---|
| Scattered | 84; 84; 84 | 90 | -2 to +1% | 1.00 | 1.0 |
| 4; 16; 17% | 8.1; 8.4; 8.8 | 16 | -20 to +14% | 0.94 | 1.1 |
| 4; 16; 12.5% | 8.8; 10.2; 11.1 | 16 | -15 to +12% | 0.95 | 1.2 |
| 4; 16; 9% | 10.2; 12.8; not run | 16 | -8 to +8% | 1.05 | 1.9 |
| 2; 16; 9% | 6.6; 11.2; not run | 16 | -8 to +9% | 1.02 | 1.6 |
| **4; 20; 9%** | 10.4; 14.0; 15.5 | 20 | -8 to +8% | 1.01 | 1.5 |
| 4; 24; 9% | 10.4; 14.3; 16.4 | 24 | -8 to +8% | 0.99 | 1.2 |
| 8; 24; 9% | 15.4; 16.1; 16.7 | 24 | -8 to +8% | 0.97 | 1.1 |

The chosen row keeps loads within 10%, which the plan has always been held to. A wider slack would save a third of an old fleet's partners, and need up to 6% more disk.
`go test -run XXX -bench Years -benchtime 1x ./internal/control/placement` replaces a fifth of the fleet in each of ten years.
Partners level off at 15.8, no node ends a year with more than 20, and a change copies 1.01 shares on average and 1.7 at worst.

## A dead node's partners

By calculation, each partner coordinates and serves more by one part in the number of partners: a quarter with two sets, an eighth with four, a sixteenth with eight, and 1% if scattered.
Its work as a replica does not change.

We killed one of 48 real nodes at 300 pushes a second, with five reads each, on three cores that other work shared. The table has the processor time of the four
survivors that rose most, over the mean rise, from 4 to 10 s after the death. There were two runs of each.

| Sets for each node | 2 | 4 | 8 | Scattered |
|---|---|---|---|---|
| The four that rose most | 1.20; 1.18 | 1.20; 1.27 | 1.27; 1.27 | 1.34; 1.22 |

That shows only that the effect is smaller than this machine's noise. The waits meant nothing: with eight sets, and scattered, pushes already failed before the death.
So four sets is chosen by the calculation and the refills: with two, a partner gets a quarter more at the peak, and eight doubles the pairs for little.

## Refills

60 real nodes, each in a network namespace whose link was limited to 16 Mbit/s each way, held 600 repositories of 1 MB. So the links set the times, as they would for large repositories.
A node's share varied from 24 to 37 MB. Each figure is one run on a busy machine.

| Sets for each node | A node restarts empty | A dead node is drained | Nodes that took its groups |
|---|---|---|---|
| 2 | 25 MB in 14 s | 35 MB in 12 s; 35 in 11 | 8; 8 |
| **4** | 34 MB in 19 s | 30 MB in 10 s; 29 in 8 | 7; 8 |
| 8 | 37 MB in 19 s | 34 MB in 9 s; 24 in 9 | 10; 11 |
| Scattered, with up to 40 partners | 34 MB in 18 s | 29 MB in 8 s; 32 in 8 | 16; 14 |

An empty node is limited by its own link, however many sources it has. Replacing a dead node took up to a quarter longer with four sets, and up to a half longer with two.
These times include the moves' stages. With far more data the gap would grow towards that of the next table, where copying takes 5.5 minutes in place of one.

## Expected loss

This is calculated, and not measured. There are 1,100 machines and 1.8 million repositories of 50 MB. A machine loses its disk for good at 4% a year.
Copying begins after the grace of 15 minutes, and a set copies two groups at a time at 100 MB/s each. A group is closed when two of its three disks are lost before that ends.

| Sets for each node | Sets | A lost copy is replaced within | Some group closes once in | Repositories closed a year | 11 machines lose their disks at once: chance of any loss; repositories then lost |
|---|---|---|---|---|---|
| 2 | 733 | 25 min | 3,000 years | 0.67 | 0.05%; 2,455 |
| **4** | 1,467 | 20.5 min | 1,800 years | 0.59 | 0.11%; 1,227 |
| 8 | 2,933 | 17.7 min | 1,050 years | 0.55 | 0.22%; 614 |
| 10.8, an old fleet | 3,960 | 16.8 min | 1,150 years | 0.54 | 0.29%; 455 |
| 45, scattered | 16,384 | 15.9 min | 220 years | 0.52 | 1.2%; 110 |

For machines that fail together, the expected loss is the same in every row: 1.3 repositories for each such event. For independent failures it rises with the time to copy.
With four sets, all three copies are lost of 4.1 repositories in ten million years, where scattering loses 3.2. An incident is eight to eleven times rarer, and as much larger.

## Gathering an older fleet

A scattered group shares at most one member with any other set, so most need two members replaced. That is two moves, and a plan made between them would see no reason to go on.
With five replicas it would even go back. So a round's goals are a row of the map, and the plan takes those groups to have arrived.

| Nodes; replicas | Partners before | After, with a limit of 16 or 32 | Replicas copied | Rounds |
|---|---|---|---|---|
| 1,100; 3 | 84 | 12.7 | 61% | 97 |
| 378; 3 | 163 | 12.5 | 70% | 85 |
| 300; 5 | 175 | 24.1 | 96% | 158 |

A few nodes end a little over the limit, where every move would take some node out of its share. Choosing the largest set, and not the largest for each copy, copied about as much and left a node with 52 partners.

36 real nodes were founded by 0.7.0, upgraded a zone at a time and finalized under 60 pushes a second. They gathered in 42 rounds and three minutes.
None of 10,650 pushes failed, the history broke no promise, and `verify` passed. The machine was too busy for the waits to mean anything.

## Wrong guesses

- We expected years of changes to need much gathering. They need almost none: preferring a node that is a partner already joins the pieces of a set again.
- A node's share was first its zone's present mean. With four zones, moves between them shifted the means, and adding one node copied 1.45 shares. Shares now follow from the weights alone.
- With one threshold for both filling a node and unsettling it, any later change could tip the nodes that were filled to the brim. Hence 9% and 10%.

## What is left

- A fleet of up to 21 nodes is placed as before, so it has no better odds against three lost disks.
- A fleet gathers only down to the limit, and not to the eight partners of a new one.
- Sets are chosen without regard to machines, beyond keeping a group's members apart. A machine with 14 nodes still has partners on most others.
