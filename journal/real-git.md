# Real Git against a cluster

We used the product with Git 2.39 and 2.56, beside a stock server, and looked for wrong answers first,
then failures, then time. Times are single runs on 8 cores of a shared virtual machine whose 32 cores had
a load of 35 or more, clients included. Read them as sizes; `scripts/real-git` repeats most of them.

## What we accept, stock Git must be able to handle

Nodes check pushes themselves and leave clones, repacks and verification to stock Git. Input that we take and
Git cannot is the same on every replica, so replication is no defence. There were three such inputs.
[stored-content.md](stored-content.md) has more, and has since limited the whole depth of a tree and given Git deadlines.

**Trees stacked past `max_tree_depth`.** The limit counts what one push adds. After 19 pushes of 2,000
levels, a repack under Git 2.56 said "exceeded maximum allowed tree depth". That counted as damage, and within a
second all three replicas were marked wrong and the repository was gone. Git 2.39 has no such limit, and
overflowed its stack at 80,000 levels.

| Option | Verdict |
|---|---|
| Compare each commit with its parent, and walk the folders that moved | Not built: it reads the parent's trees on every push |
| Cache each tree's height | Not built: a cold node walks a monorepo's whole tree in a push's turn |
| Lift Git's depth and stack limits on the nodes | Chosen. It costs pushes nothing, and 80,000 levels now verify with both versions |

So a writer can still make a branch that recent clients refuse, and can make its own repository slow to
pack, as Git hashes each whole path. Git's running out of memory, space or files no longer counts as damage either.

**A commit dated 2^64-1 that has a child.** `git commit-graph write` never ends, in both versions, and a node
repacks one repository at a time. Of 13 odd sequences of dates, only the two with that value did it. Graphs
now use generation version 1, which ignores dates. A repack still has no deadline.

**A name with a part of over 250 bytes.** References are not files here, so we took what a stock server
cannot, and what a client cannot store when it fetches. Such names are now refused.

Reading for other costs that outgrow the work found one: a reference for each tag of a chain peeled the
chain each time. Mirror pushes are linear. To create 25,000, 50,000, 100,000 and 200,000 branches, each
with a commit of its own, took 0.33, 0.65, 1.2 and 3.0 s, and to delete them 0.24, 0.42, 0.84 and 2.0 s.

## Neighbours

**A large push.** We expected the processor to be the problem. But beside a 1 GB push, other repositories' reads
did not change while their pushes took up to 256 ms, for three seconds near the end: the pack's one `fsync` held up
the log's, on all replicas at once, as they share a disk here. With a sync every 8 MB the worst was 51 ms,
and the large push took as long as before (11.6 s against 11.9 s).

**A thousand clients that ask for a clone and do not read.** The kernel took 4 MB for each, which the
cluster had to produce, and each stream pinged its node twice a second.

| | Before | After |
|---|---|---|
| Gateway's CPU until all had stalled | 29 s | 2.7 s |
| Nodes' CPU for that | 17 s | 3.0 s |
| Gateway's CPU from then on | 0.32 cores | 0.06 cores |
| Memory in sockets | 3.9 GB | 0.35 GB |

Sockets now hold 256 KB unsent (`TCP_NOTSENT_LOWAT`), streams share their pings, and a gateway's reads beyond
the first 128 get a window of 64 KB. The socket option did nothing at first: Go listens with Multipath TCP, whose
connections did not inherit it.

**A storm on one repository was not solved here (see [speed.md](speed.md)).** 700 clients that push without pause saturated the five cores that
the servers had, and other repositories' p99 was 299 ms for pushes and 129 ms for reads. The gateway shares out
memory between repositories, but nothing shares out the processor.

## Round trips

Each was pushed with `--mirror`, cloned with `--mirror`, and verified. References and object ids were equal.

| Repository | Objects | References |
|---|---|---|
| git/git, without `refs/pull/` | 489,186 | 1,017 |
| curl/curl, likewise | 288,425 | 248 |
| coreutils/coreutils | 197,270 | 569 |
| psf/requests, without `refs/pull/` | 26,845 | 168 |

Our copies of rails, jquery and gitaly lacked a few large blobs, so Git could not send them.

## Left as it is

- Until the next repack, a clone after a storm of landings has no bitmap. [audit-git.md](audit-git.md) has what that costs.
- A shallow client's fetch of one commit goes to stock Git, at about 70 ms with 30,000 references.
- A clone waits up to 5 s before it is told `busy`. Git does not retry, so in a burst a wait serves the user
  better than a faster refusal. It used to wait so long at each replica in turn, even when the next was idle.
