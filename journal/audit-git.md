# Reading the code against Git's

We read everything that speaks Git beside Git's source (master of August 2026), and tried each suspicion with Git 2.39 and 2.56.
Each fix in the first table has a test.

## What was wrong

| We assumed | The source says | What happened | Now |
|---|---|---|---|
| A broken connection leaves a push's outcome unknown | `remote-curl.c` posts on the advertisement's connection, and curl repeats a request if a kept connection dies before any answer | Through a proxy that dropped the report, Git 2.56 said `rejected (stale info)` of a push that had applied | The answer begins before the push is submitted, at the cost of one write. [What is left](../docs/guarantees.md#limits) |
| If Git exits with an error while it verifies, the data is damaged | `setup.c` dies in a working folder that has been removed, with the same code | That, or a broken install, counted as damage in every packed replica that was verified | Git runs in `/`, and must pass a control before its refusal counts |
| `git fetch` fails if it cannot take a reference | `builtin/fetch.c` skips those of a shallow source with a warning | A second import said "up to date" and was not | Refused |
| Negotiation may end at the first common commit | `upload-pack.c` goes on until each want leads to a have | One new commit on an old branch brought the whole branch again | Git's rule |
| A repack finds the deltas that folds and merges left out | `pack-objects.c` tries none between whole objects of one pack | 3,000 of curl's commits, pushed one by one, stayed at 8.9 MB | Merged packs are searched anew: 4.9 MB |
| A request that mentions `deepen-not` depends on the references | `fetch-pack.c` always names that capability in protocol 0 | Those clones shared no pack across a push | The key comes from the parsed request |
| We knew how `upload-pack` words a refusal | `list-objects-filter-options.c` has more ways | A bad filter was answered with `no quorum` | Git's words |
| A pack may have any name | `repack.c` never removes one whose name is shorter than a hash | `git gc` in an export kept every old pack | Named by checksum |

Two other ways to deal with curl's repeat were not built. Closing the connection after the advertisement costs each push a TLS
handshake. Answering `ok` when the references already have the new values would let two racers win.

## What held

| Ours | Read against | Also tried |
|---|---|---|
| Object checks, `.gitmodules` | `fsck.c`, `commit.c`, `tag.c`, `tree-walk.c`, `submodule-config.c` | |
| Inflating | | 900,000 mutated streams: C zlib took the 305,225 that we took, and no other |
| Pushes: commands, shallow lines, options, probes, reports | `receive-pack.c`, `send-pack.c`, `remote-curl.c` | |
| Listings, advertisements, both negotiations | `ls-refs.c`, `serve.c`, `upload-pack.c`, `fetch-pack.c` | 64 random series of 8 fetches (plain, shallow, partial) from psf/requests, beside a stock server: both versions, protocols and object formats, HTTP and OpenSSH |
| Per-worktree names such as `refs/bisect/` | | Both versions walk them from `packed-refs`, so a prune keeps their objects |

61 of those series ended exactly as against stock Git 2.39, which the nodes ran too. The other three were sound, and differed in what came beyond the
request, in packs that stock Git made on the node: two partial clones in a few large blobs (in the one traced, fetched as bases of a thin pack), and a shallow one in two followed tags.
Against a stock 2.56, two `--deepen` fetches succeeded that fail against any 2.39.

## Clones after a storm

After 14,700 landings a node had 160 MB in six packs and no bitmap. Git searches for deltas between packs in every clone.
These are single runs of `pack-objects` 2.56, in seconds of CPU, which the machine's load disturbs less than wall time.

| Window | Clone | Shallow clone | Size of the clone |
|---|---|---|---|
| 10, the default | 8.9 | 7.4 | 120.8 MB |
| 2 | 4.3 | 2.8 | 121.4 MB |
| 1 | 3.3 | 1.8 | 121.5 MB |
| 0 | 1.5 | 0.5 | 121.6 MB |
| Stock Git after `gc` | 0.5 | 0.6 | 120.9 MB |

The client's `index-pack` takes 2.7 s more in each case. But the search does pay on real history. Without it the clone of curl's 3,000 pushes, in nine
packs, grew from 5.5 to 8.9 MB; clones of whole mirrors grew by under 1%, at depth 1 by 4%, and at depth 50 by up to 17%. So it is skipped only for
a request with no haves, and only while over 16 MB lie outside the largest pack. The second that remains is the walk, until the repack writes a bitmap.

Searching merged packs anew makes that repack slower: 25 s of CPU for the storm above, where one search between packs took 9.

In `scripts/real-git` the clone after landings took 1.87 times stock Git's time before, and 0.81, 1.31, 1.25 and 1.24 after; the shallow one 1.67, and 0.81 to 0.94.
A clone after many small pushes had seemed slow too. Repeated with 2,000 pushes on coreutils, before any change, it took 0.79 of stock Git's time.

## Clones beyond capacity

A clone used to wait 5 s at each replica in turn. It now takes any free turn, or waits at one. Of 200 different clones at once, against three nodes that shared
8 cores, 125 were served and the rest refused within 15.6 s; now 61 are, and the rest within 5.4 s. Fewer are served because nobody waits as long.
