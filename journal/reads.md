# One path for large reads

## The problem

A large fetch ran `git upload-pack` on a node and was relayed to the client at the client's speed. So a slow client held one of a few turns,
a queue that was full said `busy`, a pack that outgrew the node's cache was cut, and a node's death cut every clone that it served.
Git does not retry, so each of these failed a CI job. Failover and sharing existed twice, once for messages and once for streams.

## Surviving the node

| Option | Outcome |
|---|---|
| Resume from another replica at the same byte | Replicas pack differently, and even one replica's `pack-objects` is not repeatable with several threads |
| Parse the stream at the gateway, and ask the next replica only for the objects not yet sent | The pack's header has the count, so it can be done, but the gateway must inflate and resolve every delta to learn which objects it has sent. That is the client's `index-pack` again, on the gateway. Not built |
| Make packing deterministic | It ties a fetch to how each replica has packed, and to one version of Git. Not built |
| **Spool the whole pack at the gateway, with keep-alives** | Chosen. Any failure before the last byte starts again elsewhere, and the node's turn ends at the node's speed |

The cost is that the client's download no longer overlaps the packing. For Git's own history (306 MB) on a busy machine, the pack took 1.9 to 3.8 s
to arrive through a gateway against 1.3 to 1.5 s from a bare `upload-pack`, in a clone that takes the client 18 s or more.

Negotiation moved into the process, shallow commits included, so the request that reaches the packer names no reference and means the same on every replica.
It is keyed by its content and not by the position, so a herd still shares one pack while the tip moves.

## A wrong guess: packs made in process are as small as Git's

The first version passed every differential test, as those compare objects and not sizes. Timed on Git's own history, a fetch at depth 20 was 120 MB against stock Git's 20.

| Change | Size | Why |
|---|---|---|
| First version | 120 MB | That fetch has about 90 shallow commits, and each was sent as if nothing like it was in the pack |
| A shallow commit is compared with the last commit chosen, and deltas match blocks and not only the two ends | 37 MB | |
| A chain of stored deltas is no longer turned around, and a delta may be half new | 33 MB | |
| Large packs are deflated at level 5, not 1 | 30 MB | |

Git's window of ten candidates still wins on size. It took about 8 s of processor time for that pack, where this takes about 2 s, and a CI system's fetches come together, so the in-process packer stayed.

## Without a quorum

A replica that is alone cannot tell an outage from a partition in which the other two go on. If it served reads by default, a deploy job could check out the commit before an acknowledged
revert and succeed, and a repository that was blocked for a leak could still be cloned. A refusal is loud and can be retried, and a stale answer is neither. So the repository's owner and
the reader must both ask for it.

The reader's least position is compared only at the gateway. A replica takes the position in a read as word that it is committed, which a client's number is not.
Stale views have a cache of their own, so nothing that one replica alone has shown can reach a current read.
