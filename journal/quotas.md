# Quotas

The decision stands: a gateway measures the size, and the coordinator counts what is accepted after that.

## Holding under concurrency

A vote covers only logical content, and the size on disk differs with each replica's packing. So at first the gateway asked one replica for its size, and decided alone.
Pushes in flight did not count each other, and thirty of them put 42 MiB into a quota of 2 MiB.

| Option | Why not |
|---|---|
| Replicas vote on the sum of all pushed packs | It never falls after a prune, and repositories that were stored before have none |
| Replicas vote on a counter, against a ceiling that the gateway works out from the size | All pushes with a pack would conflict on the counter. A repository with a quota would take one push for each entry, and landings could not chain |
| Gateways reserve room when a push arrives | They share no state, and 300 racers would take the room of 300 though one wins |
| **The coordinator counts accepted packs since the position that was measured** | Chosen. It sees every push, and nothing is stored or voted on |

We did not time the options, as the first three fail for the reasons given. A new coordinator has no count, so it sends back a push that was measured before its time.
A pack stands in for its cost on disk until the next push is measured. The two differ by the index, and by the bases of a thin pack.

## Letting a rewrite through

The way to make room is to rewrite a branch and prune, but a rewrite brings a pack, and so was refused.

| Option | Why not |
|---|---|
| Exempt every forced push, or every small one | `git commit --amend` in a loop then fills the disk |
| Compare the pack with what the push removes | A rewrite from the root sends again every file that it keeps |
| Count as removed only what no other reference reaches | The first of two branches with the same large file could never be rewritten |
| **Compare the files that leave the branch's history with those that enter it** | Chosen. It follows from ids alone, so replicas can vote on it |

A pusher can copy a branch for free and shrink the copy, again and again. So such pushes stop at twice the quota, apart from those of up to 64 KiB, which cost less than a push of new references can.
