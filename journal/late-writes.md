# A write applies only to the state that its sender saw

## The problem

An outside tester cut a gateway off just as it submitted a write, settled the write through another gateway as the manual says, undid it, and healed the cut.
The first submission then applied, in one case after 11 minutes. It purged re-created repositories, brought back an erased secret, destroyed later work by a prune, and lifted a block.
A paused gateway did the same with no cut at all. The vote was sound each time: the replicas compared values, and the values had come round again.

## Options

| Option | Why not |
|---|---|
| Close silent connections, as 0.7.0 did | It cures the cut, and not the pause |
| A deadline in each submission | Safety would rest on two clocks |
| Bind writes to the generation | A late prune or unblock is of the right generation |
| Have the coordinator remember refusals for its term, with no write | A paused gateway submits again in the next term. And the position would not move, so a new send could not be told from the old |
| Store with each reference the position of its last write | A deleted reference would need a tombstone for ever, and digests, snapshots and backups would all change |
| **Name a position, and search the entries since** | Taken, as rule 26. The history is there already, and a usual push searches no entry or a few |

## What was wrong with the rule as it was proposed

The proposal was: refuse a write if anything that it depends on has been written since, never renew the position, and fence every refusal but a lost race.
Working it through against the code changed five things.

1. **"Never renew" fails ordinary writes.** A push takes no round trip of its own to learn the position, so it names a cached one, up to half a second old.
   A client that deletes a branch through one gateway and creates it again through another is then overtaken by its own delete. Without a round trip or a clock nothing tells that from a late send.
   What makes a new look safe is that the client is still waiting after it. So the gateway asks the kernel for that before every submission.
   A proxy or a cut can hide a departure, so new looks also end one second after the request arrived. That clock can only refuse more.
2. **"Written since" would cost a round trip.** With a cached position, the push before this one on the same branch has often been written since. The rule is "has left the expected value since".
   The two are the same if the reference held that value at the position, so the gateway makes sure of that. It reads a reference that its cache does not cover, once.
3. **A prune cannot depend on every reference.** It would never apply to a busy repository. Whatever settles a prune is another prune, so it depends on that.
4. **A landing depends on no value,** or a storm would overtake itself. It is overtaken only by the same commit, or by a fence that names it.
5. **Some refusals can have no fence.** Git sends no push to a repository that is blocked or deleted: it fails at the advertisement.
   So any settings since the position that would have refused a push overtake it. That also spares a write for every push that a protection denies.

A fence counts only against its own pusher, so nobody can stop another's push by having one refused.

## Rights

The proposal had a submission name a version of the rights. Rights have no order: copies merge by union. So a submission names its credential, and a replica that knows a row which ends it gives no vote (rule 27).

The first idea was to check only at the coordinator. But a revocation needs only a majority, and the coordinator may be the one that lacks it.
The second was to check as an entry is recorded. The coordinator's own replica would still record it, the next coordinator would adopt it, and every revocation under load would end a term.
Checking at the vote has neither fault. It leaves a write that had a majority's votes before the revocation returned, which may commit afterwards.
[What it would take to stop that too](bugs/late-writes-that-still-apply.md) has its own account.

A revocation waits for a majority of each group, but not for a group whose majority is down. Otherwise one lost group would keep an operator from revoking any token.

## What no server can fix

Take two runs. In the first, Ada pushes `main` from A to B. The request is held up before it reaches a gateway, and its connection stays open. She gives up, pushes again, and later forces `main` back to A. Then the first request arrives.
In the second run nothing is held up. She pushes, forces `main` back, and then pushes B again on purpose.
Every gateway and every replica receives the same bytes in the same order in both runs, so it must do the same in both. The second must be accepted, so the first is.

Only the client could make the two differ, and stock Git sends nothing in a push that the server chose for it:

| Way | Why not |
|---|---|
| A capability in the advertisement | Git repeats none with a value of the server's. A nonce comes back only in a signed push |
| A redirect to an address with the position in it | Every push would cost a round trip more, and print a warning |
| A cookie | Git keeps none unless it is told to |
| The position at which this connection had its advertisement | A proxy gives the push another connection, and often another gateway |

So the rest is narrowed, and not closed:

- A request whose connection has been closed is not run. The supplied HAProxy settings now pass that on.
- A request that has waited unread on the gateway's machine is dated by the kernel, and names the last entry from before it came. That covers a paused gateway behind a proxy that keeps the connection open. The gateway also refuses it if [it fits only by what has happened since](bugs/late-unread-push-applies-after-lost-race.md).
- A write that a follower has passed on is [dated from then](bugs/late-write-between-regions.md), however long the link holds it up.
- The worst that such a push could do was to undo an erase. A repository now remembers the last 1,024 erased objects, and refuses a pack that has one.

## Calls that can name a version

A purge, a prune and a call to control can do better, and the command does: it asks for a version, and names that in its first real send.
The question is the call itself with `Quorate-Version: ask`. So it goes to the same region and needs the same rights, and a gateway of 0.8.0 simply carries it out.

To refuse a purge that names no version would be safer, but would break every program that follows 0.8.0's manual.
Refusing it only for a name that has been used before would break them now and then, which is worse. So it is accepted, and goes by what the gateway sees.

## Cost

- A push: two calls of `getsockopt`, about 100 bytes of credential in its messages, a few bytes in its entry, and a search of the entries since its position. It takes no more round trips, unless it updates a reference that its gateway has not cached.
- A refusal that may pass is now a write, and moves the repository's position. So is the conflict of a landing. Without a quorum such a refusal becomes `no quorum`.
- A delete, an undelete, a purge or a prune always locates its repository first.
- A call to control writes one more key, and the command sends it twice.
- A change of rights is offered to every node, and not only to the 63 that vote on rights.
- A write that is over a second old, and meets a change to what it depends on, now fails as `overtaken` where it used to go on. An example is a push that waits for a webhook while its repository is deleted and undeleted.
