# Rights only grow

This decision stands: every grant and every removal is an immutable row, and all copies merge by union. A gateway believes a token only on a copy that others have confirmed.
It builds on [the lease](changes-of-rights.md).

## The problem

A review of `29f95cc` counted 25 bugs from rights and control being rebuilt out of cached copies, seven of them open. Six were then fixed one by one, and the fixes showed the fault in the design.

- An SSH key had one row, and the later write won. So its time had to go into backups, a removal had to win ties, and the folder needed a list of every removal so that a later write could not undo one it had not seen. Two clusters' clocks still decided.
- Each gateway counted the nodes by its own list, so a writer had to know every gateway's list. [Control could lose those](bugs/lost-node-list-confirms-rights.md).
- Control's word depended on asking each member when it had started, through a header of its own.

## The rows

| Option | Result |
|---|---|
| The later write wins | Clocks decide who has access |
| A row for each permission, and a removal that names the rows it has seen | A removed key lives on through a grant that the remover had not seen. Two copies of a row from an earlier release add up to more than either allowed |
| The same, with each grant naming the key's removals so far | It fixes the first fault and not the second, and needs three kinds of row |
| **A row for each change of a key, with all that the key may do and the changes that it replaces** | One kind of row. The key may do what all of its unreplaced changes allow, and a removal allows nothing |

Revocations were such a set already. A signing key's retirement is now a row of its own, where it used to replace the key's.
A row from an earlier release is read as a key's first change, with an id that is a hash of its rights, so every cluster and backup derives the same one. Nothing is migrated.
`TestNoOrderOfRestoresUndoesARemovalOrANarrowing` compares three clusters with a model, over 3,000 random changes, backups and restores.

**Wrong guesses.**

- Union alone seemed enough within one cluster. But two admins who add a glob to one key at once would leave two changes, and the key would get neither glob. So a change is written only if the key has had no other since it was read.
- An earlier release's backup seemed to merge like any other. But its state of a key names no predecessor, so it would narrow every key that was widened since. It counts only for a key that is new to the cluster. Its removals always count.

**Cost.** A key that one cluster removes while another adds it again ends up removed, whichever came later. So does one that was added again between the last backup by `29f95cc` and the upgrade. The restore says so, and `ssh-key add` settles it.
Every process keeps every change, and adding a key as it already is stores none. A retired key's seed stays in control, where it signs nothing that is accepted.

## Who confirms a copy

| Option | Result |
|---|---|
| Keep the rights in a repository | One group's outage would stop every push |
| Only the nodes confirm | Three nodes of five are one group. Their outage would stop the groups that still have a quorum |
| Every removal waits out the lease | It needs no roll call, but each `ssh-key remove` would take six seconds |
| Keep each gateway's list of nodes in a row | Every process would get a list for each gateway whenever a node is added, and a forgotten gateway would still be missed |
| **One list of at most 63 nodes, in a row that changes by joint majority** | The writer needs to know no gateway's list |

The old and the new list both count until a majority of each has the row that names both, and the leases from before have ended. Any half of the old list then tells a gateway of the new one.
With a fixed list, a change calls 63 nodes and not a whole fleet. It may miss 31 of them, where it used to fail with 5% of a large fleet down.

Control's word counts from when a gateway with a confirmed copy has verified it, until one of its members starts. A start already raised the Raft term to the clock, and now raises it by at least 1,000, so the term alone tells a start from an election.

A gateway that nobody answers used to be a case of its own. It is now in doubt like any other. The commands that end a recovery took a token and the cluster's key together, though the token could prove nothing then. They now take the key alone.

**What is left.**

- A list of which half has been removed is dropped, or nothing could change after the loss of two nodes of three. Nobody can tell those nodes from ones that run on behind a partition with a gateway. The guarantees say so.
- In a cluster that was [founded without the row](bugs/first-map-has-no-voters.md), each gateway counts by the nodes that it knows until the first has written it, about a second after its start.
- The restart of one control now ends its verification, where a majority used to carry it on. With over half of the nodes down too, gateways refuse unless one of them kept its lease through the restart.
- A member that is put back with its clock behind may rejoin without a new term. Control's own Raft depends on that clock in the same way.

## Size

Without tests and generated code, 895 lines were added and 867 deleted. So the code did not shrink: the joint majority is longer than the lists that it replaces, and the leases' accounting stays.
The change also freed control of the header by which each member told when it had started. `docs/security.md` went from 2,658 words to 2,429, with another feature's additions.
