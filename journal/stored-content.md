# Content that stock Git cannot read, or cannot afford

These decisions stand.

## The problem

Nodes check pushes with their own parsers, and leave clones, repacks and the scrub to stock Git. What we accept and Git cannot handle
is the same on every replica, so replication is no defence. Each of these was found on `7eb7592`:

| Input | Result |
|---|---|
| An empty file stored as a delta | Git takes a size of zero for an error. `verify` marked all three replicas as diverged, for good |
| Twelve trees that each name the next ten times | `commit-graph write --changed-paths` never ended |
| 80,000 folders, stacked by 40 pushes | A clone passed 4 GB, on one replica after another |
| Forty commits of 60 MiB | A walk of history held them all |
| 200 stored versions of a 17 MB file, sent again | Each was read twice through its whole chain of deltas, with a scratch file for every step |

## Git's refusal is not damage

`suspected-replicas.md` tried twice to tell Git's failures apart by their words. Now Git only raises the question. If it refuses or passes a
limit, the node hashes every object and walks the references itself, and that answer counts. The files' checksums have been checked by then.

That keeps pushes going, but reads still need Git. So version 3 of the rules refuses what Git cannot read, and a fuzz test has Git read all that gets in.
With the rules of version 2 its first 24 seeds found the empty delta, and also imported commits and tags that end too soon for Git.
With version 3 about 500 seeds of 3,000 attempts found nothing, under each of Git 2.39 and the newest release.

For an empty delta that is stored already, Git would fall back to a loose copy of the empty file. That costs nothing, but Git would pass the entry on to
clients and to its own repacks. So such a pack is rewritten whenever it is laid out, and the first clone asks for a repack.
An import or a restore may still bring one, as a backup can hold it and Git cannot repack it away.

## Limits on Git

| Option | Verdict |
|---|---|
| A cgroup for each child | Needs privileges, or a delegation that containers seldom have |
| `RLIMIT_AS` | Counts mapped packs, so it breaks honest large repositories |
| A deadline alone | Must allow for a busy machine and a slow reader, and is then too long to help |
| **`RLIMIT_DATA` and `RLIMIT_CPU`, with a long deadline** | Chosen. They are set with `prlimit` just after the start, and grow with the repository |

Git holds a delta's base and result in memory, and by default makes no delta for a file over 512 MiB. Refusing larger deltas lets the fixed part be 2 GiB.
A pack of 2.5 KB that expands to four files of 500 MiB is then cloned with 505 MB.

## The whole depth of a tree

| Option | Verdict |
|---|---|
| Cache each tree's height | A cold node walks a monorepo's whole tree in a push's turn |
| Check only pushes that add many levels | Many small pushes reach any depth |
| Bound heights from the links that the check of a pack finds anyway | A delta yields only its changed entries, so the bound must follow bases, which can form cycles. Stored trees still need a walk |
| **Compare each commit with its first parent** | Chosen. It is exact, and costs what a diff costs |

An ordinary push reads its parent and the changed folders, mostly from the cache. The first version of this check took Git's own history from 12 s to 30 s.
With the bases of deltas cached and the work shared between the workers, that push takes 13 s, and 43 s of processor time against 29 s. These are single runs on a busy machine.

We had thought that depth alone was the cost. But Git keeps each folder's whole path while it looks up attributes, so 2,048 names of 4,096 bytes
would need about 8 GB. A name therefore counts one level for every 255 bytes.

## Reading stored objects for a push

A large object is now followed through its deltas as a list of spans, and written once. Sending 199 of the 200 versions again wrote 7.5 GB of scratch, where 557 GB
had been seen, and a pusher who hung up after two seconds had caused 0.6 GB.

What a stored object costs to read differs between replicas, so it must not decide a vote. The comparison with a stored object stops once it has done
`max_expanded_bytes` of work, and the hash's own detection of attacks then stands alone. Costly bases refuse a pack only while it is being staged, before any vote.
