# A family's packs are checked once

**The problem.** `verify` and the scrub checked each fork as if it were alone: every checksum, every object's hash, and a walk of all its history.
With this project's own history and 80 forks, each with one commit of its own, `verify` took 199 processor seconds on each node. Without the forks it took 2.4.

## What a check proves, and for how long

| Fact | Key | Lasts |
|---|---|---|
| A file matches its checksum, and a pack's objects their ids | The pack's first name, and the file's device, inode, size and time | For callers whose request, or round of the scrub, began before that check did |
| The first few packs have all that their commits reach | Their checksums | While there is room, as it follows from their content |

A fork is then its references, a `stat` of each linked file, and a walk of its own commits that stops at those packs (`reach.CheckBeyond`).
Only success is remembered, so each fork finds a damaged file for itself. Any damage found also drops the findings for that repository's files. A repair believes no finding about a file.

| Not built | Why |
|---|---|
| Check a linked pack only in its origin | The origin may have repacked, or be gone. A fork may also hold a copy, after too many links |
| Key a file by its checksum | Two copies have one checksum, and rot apart |
| Take the linked packs for complete, as a prune does | That is the invariant which `verify` is there to test |
| One key for a pack with all its indexes | A fork that is older than the indexes lacks them, and would have the pack hashed again |
| Remember the parent's marked objects | Forks of different ages link to different packs, and an object that is complete in one set need not be in another |

The proof of completeness uses the reachability indexes, which clones believe too. If a fork is checked before its parent, nobody reads the shared trees' entries in that run, though all are hashed.

The scrub also asked whether a fork has garbage by marking its whole family. It now walks only what the links lack, for a fork with up to 20,000 objects of its own.

## Figures

Processor seconds for each node, in one run of each on a busy machine.

| `quorate verify` | Alone | With 80 forks |
|---|---|---|
| Before | 2.39 | 199 |
| After | 2.37 | 0.65 |

The family costs less than the parent alone because a fork came first, and the node hashes a pack faster than `git index-pack` does. Had the parent come first, the cost would be about the sum of the two.

## What is left

- `quorate verify` sends 256 names in a request, and each request reads a shared pack again. A family of 100,000 has its packs read about 400 times.
- A fork that was made before its parent's commit-graph uses the parent's loaded commits, but stock Git's blame runs without the graph until the parent is repacked.
  The graph cannot just be linked, as it may name commits that the fork's packs lack.
