# Bulk streams

Staged packs, clones and snapshots go over gRPC, on their own connections to the node's one port. Here
a stream lasts milliseconds to minutes, so gRPC's cost for a call does not matter, and it brings flow
control, cancellation and generated types. `net/http` was not built: it would need framing of our own.

Three of gRPC's defaults did not suit:

- Its codec refuses strings that are not UTF-8, and Git allows such reference names.
- A client's keep-alive cannot be set under 10 s. A call that lasts sends `Ping` itself, and gives up
  after about 5 s of silence, or 0.6 s if it is a read that can still move to another node.
- Its windows grow to 16 MB a stream. A gateway may hold a thousand slow clients, so its window is
  fixed at 256 KB. That limits one clone to 256 KB a round trip between gateway and node.

The figures below are single runs on Git's own repository (one branch, a 292 MB pack, no bitmap), on
eight cores of a shared virtual machine under other load.

## Sharing a pack between clones

`upload-pack` writes to a nameless file at its own speed, and clients follow at theirs. So a slow
client holds no process, and a second client can join while the first is being served. An answer that
outgrows the cache passes through memory at the pace of its slowest reader.

The key leaves out the position, or a busy repository would never share anything. It holds the
request, the generation, the last purge, and only those references that the answer depends on: the
annotated tags for include-tag, and all of them for `deepen-not` and `deepen-relative`.

| Clone, to a client that discards it | Time |
|---|---|
| `upload-pack` alone | 7.3 s |
| Through a stream, first client | 8.0 s |
| Through a stream, from the cache | 0.8 to 1.0 s |

## Resuming a long copy

Resuming by byte offset needs the same source to keep the same bytes, so it fails when the cut was
that source's crash, and it leaves a partial file on the target. It was not built for snapshots.

Instead the source lists milestones, oldest first: commits, and blobs of over 1 MB so that one huge
commit can be cut too. The target asks for about 64 MB of them at a time, and stores each pack before
the next. Whatever it holds is left out of any later copy, from any node, after any restart.

| Copy to an empty replica, planning included | Time | Sent |
|---|---|---|
| In one pack | 24 s | 293 MB |
| In 64 MB slices | 34 s | 293 MB |

Slices cost time, and no bytes. That is the price of never losing more than one of them. Past a
commit's first 4 MB its small blobs are milestones too, up to two million in a copy.

A staged pack is the exception. Every node holds it byte for byte as the client sent it, and the push names
its hash, so that copy does resume by offset, from any node, until the target restarts.
