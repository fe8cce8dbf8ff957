# The identity of an LFS store

## The problem

A gateway believed whatever `lfs_store` named. An unmounted share, a mistyped path and a follower's own folder each took uploads that no other gateway could serve.
The hard part is the first time: an empty folder is either a new store or a missing one, and a cluster from 0.8.0 has files but no record.

## Options

None of the others was built.

| Option | Outcome |
|---|---|
| `init` or an operator's command marks the store | `init` runs on a machine that may not reach it, and every upgraded cluster would lose its uploads until someone ran the command |
| The cluster's ledger under `@sweeps/` is the mark | Two gateways with different empty stores would each write one |
| The first gateway to start marks the store and records it | A share that is mounted five seconds late at the first start would be wrong for good |
| One file `@store` that holds the id | A paused gateway could write over it, and not every bucket has conditional writes |
| **An empty file with a random name, recorded at the first upload if all running gateways see the same** | **Taken** |

A gateway of a cluster with no record marks an unused store only after it has asked every repository for a table of files, and found none. That is instant in a new cluster.
In an upgraded one that has never had a file it costs two reads for each repository, once. The operator's restore skips it, as that brings rows before files.

Gateways that start together each add a mark. At first each reported only the lowest that it saw, and by reading, `status` could then have named different stores for three seconds. Each now reports all, and lists them after adding its own, so the earliest is common to all.

The record is a row in a table that regions share. It needs no level: 0.8.0 ignores the row and the folder `@store/`.

A folder is opened once for each request, and the mark is looked up through that descriptor. So a mount that changes in between cannot part the check from the write.
A download looks at the mark only if its file is missing, to tell 503 from 410.

## Still in the way

- A copy of a store has its mark. Two gateways on two copies are not told apart.
- A new cluster whose only gateway has its share unmounted at the first upload records the folder beneath. `status` says so once the share is mounted.
- Each gateway makes two calls to its store every three seconds.
