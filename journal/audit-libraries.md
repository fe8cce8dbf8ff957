# The code against Pebble, etcd and gRPC

The store, control and bulk streams were read against the source of Pebble 2.1.7, etcd 3.7.5 and gRPC 1.86.0.
Each fix has a test.

## What was wrong

| Assumed | The source says | Now |
|---|---|---|
| A snapshot's history fits in memory and in one batch | `batch.go` panics at 4 GB. Fourteen days of a busy repository can be more | The source sends pages of 1 MB. The target holds the last 32 MB, and stores the rest ahead of the snapshot |
| 16 entries, or 20,000 listed states, fit a gRPC message | The limit is in bytes. Settings alone may be 64 KB each | Parts are cut by bytes, and a listing has no settings |
| A node needs room to start | `open.go` writes an options file and a log, unless `ReadOnly` | See below |
| 120 rows fit a transaction | `v3_server.go` also limits it to 1.5 MiB, so large rows could never be restored | Batches are cut by bytes too |
| A move may be reported twice | `v3rpc/key.go` refuses a transaction that writes a key twice | Once a group |
| Any error from etcd is one member's | A full quota is every member's. Each refused report ended the client's watch and cost a reload | The connection stays |
| No process uses a proxy | etcd's peer transport reads `HTTPS_PROXY` | Turned off |

## What held

| Source | Checked |
|---|---|
| Pebble `db.go`, `compaction.go` | With no WAL, a flush is whole batches in order, and its channel closes only once it has succeeded. A failed flush is retried. The pause between tries holds Pebble's mutex, which reads seldom take |
| Pebble `batch.go` | The committer's batch may be reset and reused, also after a large one. Keys and values are copied before an iterator moves. Every range deletion ends inside its repository or group |
| Pebble `version_set.go`, `open.go` | Damage in the manifest is taken for its end, and a missing marker for a new database. Either way the stored point falls, so the log replays the rest or is found short. Pebble deletes the newer tables first, so such a disk is set aside without them |
| Pebble `event.go`, `file_cache.go` | A bad block reaches `DataCorruption`, and `Fatalf` exits. A read that fails with `EIO` is only an error |
| etcd `v3_server.go`, `v3rpc/key.go` | A transaction that only reads is linearizable. One of 121 operations leaves 7 for each nested one |
| etcd `kvstore_txn.go` | A read of keys alone still gives their revisions |
| etcd `periodic.go` | The leader compacts every 5 minutes, and a compacted watch reloads. Under load the database stayed under 4 MB. Nothing defragments it or clears a quota alarm; 1,100 nodes' reports come to an estimated 50 MB of the 2 GB |
| etcd `server.go`, `rafthttp` | A member stops by itself only when it was removed, so setting its data aside is right |
| Our transactions | One that timed out may run twice or late. Each write of a row compares the whole row that it replaces |
| gRPC `stream.go` | A message must not change after `Send`, but only for stats handlers and tracing. We have none, so chunks may share a buffer. Every client stream has a context that its call cancels |

## A full disk

A ballast file was the simple option, but whatever filled the disk takes that space too, and existing folders have none.
Pebble over a file system that writes to memory needs that file system. We open Pebble read-only, and replay the log
into an indexed batch, through which all reads go. The start counter does not rise: a node that writes nothing is as one that was paused.

## A hung disk under a mapped pack

Reproduced with a loop device on a frozen file system: one read of a pack stopped the whole process, at the next
collection, for all 20 s of the hang. `pread` would cost a system call and a copy for every step of an index search, and
`mlock` is limited to a few megabytes. We ask for each 64 KB with `MADV_POPULATE_READ`, at most once in 5 s.
`BenchmarkPush` over 128 repositories took 108 to 128 µs of CPU before and 115 to 123 µs after, in three runs each on shared cores.
The tables of a very large pack are still written through a mapping.

## Purges and old machines

A former member hears no entries, so it asks after what it has set aside. A list of purges in control would grow
with every deleted repository, and a broadcast would miss nodes that are down.

A machine put back to before a reopening, with control down, undid acknowledged pushes in a test: its peers had
heard no later mark, so it served, and they repaired themselves from it. Rule 17 now has three guards against that.

## The systemd units

The package was installed in a Debian 12 virtual machine, with one control, one gateway and three nodes under its units.
A push, a shallow clone and `verify` worked in their sandbox. So did the restart after a kill, `systemctl restart 'quorate-*'`,
mounting a node's disk on demand, a full disk, an emptied control, and removing the package. A removed node stayed stopped.

## The soak

Thirty minutes at 48bd41f, on eight cores that other work shared: 250 pushes and 1,250 reads a second, and a clone every 10 s.
A third of the pushes went to 1,000 lasting repositories. The rest went to sets of 100, each deleted and purged after two minutes.
No request failed, no promise was broken, and `verify` passed. Nothing leaked.

| One node | 5 min | 15 min | 29 min | 5 min after the load |
|---|---|---|---|---|
| Live heap | 111 MB | 111 MB | 116 MB | |
| Memory, apart from mapped files | 490 MB | 496 MB | 593 MB | 185 MB |
| Goroutines; descriptors | 190; 59 | 192; 68 | 190; 80 | 184; 35 |
| `log/` | 377 MB | 474 MB | 510 MB | 188 MB |
| `db/`; `packs/` | 23; 90 MB | 62; 321 MB | 117; 708 MB | 120; 748 MB |

The database grows with the history that is kept, by about 270 bytes a push. Mappings rose to 1,460 with the packs in use, and fell to
about 160 once their repositories left memory. A gateway stayed near 265 MB, and a control near 56 MB.

An earlier run, on ca69ce0, showed the same sizes and broke no promise. But 177,000 of its requests failed in its last 13 minutes,
while an emulated machine and other tests starved its cores. That cause was inferred from the processors' pressure, not proved.
