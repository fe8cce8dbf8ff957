# A checkout costs its change

## The problem

CI clones each new commit, and no two of those packs are equal. A shallow clone of Git's tree took 650 to 880 ms on a node, as much as several hundred pushes, and a new fork took more.
Nearly all of it was looking up, reading and compressing again the objects of the commit before.

## The options

| Option | Why not, or why |
|---|---|
| Cached chunks for each folder | A file at two paths would be sent twice, which `index-pack --strict` refuses |
| `packfile-uris` or bundles | Clients have them off, and the bytes would pass neither the check of rights nor a purge |
| A pool in memory that counts references from the last checkout | This was the prototype. It serves one commit at a time, encodes a delta again whenever its base goes, and holds a monorepo's whole pack on the heap |
| **A pool in a file, and a walk in memory for each pack** | Chosen. The walk took 40 ms for 500,000 files, beside 380 for the pack's checksum. It needs no state between packs, so files by name, as a sparse checkout asks for them, come from the same code |

A delta whose base is left out gets a second, whole entry, and keeps its place. So bases stay first, no chain grows, and one sparse checkout does not make later packs larger.
We first meant to send the file's bytes as they are, with bases named by id. But some clients need offsets once they have asked for them, and the tests' reader insists. So a delta's header is written anew.

A pool is dropped only by a repository that added to it or is using it. Otherwise a tenant whose agents delete a hundred forks a second would never have one.

## Figures

These are processor ms of the nodes and of one gateway for `git clone --depth 1`, with a read token and the data in memory. The machine was busy, and the two builds ran one after the other.
The commits are the last eight of Git's history, or of a generated tree of 500,000 files **without its history**, which flatters the old build.

| Tree | Checkout | `6adb15dc` | With the pool | Ratio of the medians |
|---|---|---|---|---|
| Git's, 14.5 MB | The first | 1,196 + 110 | 1,484 + 45 | 1.2 |
| | A new commit, four times | 649 to 884, + 92 to 106 | 55 to 91, + 42 to 53 | 0.14 |
| | In a new fork, three times | 1,070 to 1,215, + 89 to 100 | 55 to 64, + 43 to 51 | 0.09 |
| 500,000 files, 351 MB | The first | 3,834 + 1,627 | 10,118 + 1,277 | 2.1 |
| | A new commit | 3,892 to 4,056, + 1,594 to 1,687 | 1,379 to 1,513, + 1,149 to 1,297 | 0.47 |
| | In a new fork | 3,921 to 4,096, + 1,606 to 1,751 | 1,361 to 1,480, + 1,151 to 1,206 | 0.46 |

Packs were at most 0.3% larger. The gateway's gain is from reusing the buffers of streams.
Git 2.39 and 2.56, go-git, libgit2 1.9.7 and Dulwich 1.2 cloned from a pool, and `fsck` passed on each. JGit 4.11 makes no shallow clones.

## With the monorepo's history

The tree above had no history, so the old build copied it from one pack. In the whole monorepo most files are deltas to versions that a checkout leaves out, and must be made and compressed again.
These are processor seconds of the nodes and the gateway for 378 MB, on the same data and a machine with a load of over 100.

| Checkout | `6adb15dc` | With the pool | Ratio |
|---|---|---|---|
| A new commit | 32.3 to 34.3 | 2.8 to 3.4 | 0.09 |
| The first, looking up each object | The same | 41.9 | 1.25 |
| The first, copying the stored packs in their order | The same | 32.7 | 1.0 |

So a pool now takes much of a repository as a clone does. It also lasts while it is in use, and the checkout that finds it full begins the next.
JGit 4.11 reads a pool's packs too, which it is sent for a tag of a tree. A JGit that makes shallow clones was not at hand.

On a quiet 32-core machine, at a tenth of the size, a new commit cost [0.10 of the old build's](reads-of-a-monorepo.md) and a first checkout 0.82.

## More gateways

On that machine each gateway was pinned to one core, and served 16 shallow clones of each of three new commits, over loopback and without TLS to the clients. The nodes had eight cores. These are three runs.

| Gateways | MB/s in all |
|---|---|
| 1 | 983 to 1,165 |
| 2 | 1,670 to 2,018 |
| 4 | 3,153 to 3,255 |

The clones of a commit began together, so each also waited for the node to make its pack. That is probably why four give three times as much. No real network was tried.

## What is still in the way

- **What is left follows the bytes: 7.5 ms a megabyte.** For the large tree, a node spent 380 ms on the checksum, 410 on TLS and the socket, and 340 writing and reading its spool. The gateway spent 510 receiving, 170 on its spool and 260 sending.
  Sending a plan straight to the stream would save the node's spool. Only a pool on the gateways would save the crossing.
- A blobless clone's history, and a depth above 1, do not use the pool.
