# Restoring forks

A repository of 20 MB with 80 forks took 24 MB a node. Its restore sent 5.6 GiB, and filled disks of 500 MB: each fork was pushed whole, and shared only at a later repack.

## Where a fork starts

| Option | Verdict |
|---|---|
| Make the fork by the API, and restore over it | It would show the parent's branches meanwhile, keep them in its history, and count them as forced off |
| Push what the forks need into the parent | It would bring pruned objects back, and needs a parent |
| Start the stage as a fork of a relative, with references to only what the saved fork reaches | Chosen. One write still creates the fork |

The backup cannot say which relative has what, so the cluster is asked. A fork whose own packs are under 256 KiB sends them unread. Any other is unbundled, and starts from whichever relative leaves the fewest commits.
Siblings that need history which nobody has wait for the first that sends it.

## Wrong guesses

- **That linking once is enough.** A repack went back to the parent, so each sibling packed the parent's lost history for itself. The first fix worked the donor out from a fork's links. That did nothing for a replica that has no links yet, so the donor is now in the fork's state.
- **That every replica takes the stage's packs.** One that lags finds the stage purged, and copied the fork whole. It now links to the donor.
- **That a small push is cheap.** A fork checks that it reaches what a push builds on, and a stage has no commit-graph. With 65,000 commits those pushes took 10 to 34 s each. A restore's pushes now skip the check.

## Figures

Three nodes, the gateway and the command shared three cores of a busy machine. Each fork has one commit of its own. The target is twice the time with no fork.

| Repository | No fork | 80 forks | Ratios |
|---|---|---|---|
| This project's, 20 MB | 1.5, 1.4, 1.5 s | 3.6, 4.0, 3.9 s | 2.4, 2.9, 2.7 |
| A generated one of 65,000 commits and 53,000 references, 3,000 of them in each fork | 34, 30, 31 s | 69, 58, 80 s | 2.0, 1.9, 2.6 |
| The same, while each push still checked what its fork reaches | 29, 30 s | 159, 157 s | 5.4, 5.2 |

The forks add under 1% to what is sent. What is left is a fixed cost for each, of four writes that name all its references or link its packs.
In the slowest pair of the second row, another test had the same cores. The first row was measured before the check was skipped.

## Still open

- A fork has one donor. One that merged the work of two relatives is sent one part again.
- A prune or a purge of a sibling that is a donor leaves each fork with its own copy of what the parent lacks, as a prune of the parent always has. A follower copies such forks from their parent too.
- Forks that are made before their parent has a commit-graph do not get it later, and a restore makes all forks that early. Their first pushes can read the whole history.
