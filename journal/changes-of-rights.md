# Changes of rights

This decision stands: a gateway decides a request only on tables that others have confirmed lately, and a restore never loosens anything.

## The problem

Tests on `7eb7592` showed that a restarted gateway served from its saved map at once, and so honoured a token that was revoked while it was down.
It also checked a request's rights before reading the request: an SSH client could open `git-receive-pack`, wait until its key was removed, and then delete a branch.
Revocations were deleted by one gateway's clock. A forced restore replaced a repository's settings, and cleared them first, so an interrupted one lost them too.

## Confirming the tables

| Option | Result |
|---|---|
| Wait for control at the start | An outage of control would keep a gateway from restarting |
| Ask one node, as before | That node may be the one that missed the change |
| Ask with every request | A round trip on every push and read |
| Refuse whatever a majority has not confirmed | It would end stale reads, which exist for a gateway in a minority |
| **A lease of 5 s, renewed by the watch on control or by a majority of up to five nodes** | One atomic load and one reading of the clock for a request |

The watch already checked control every 2 s, so a healthy cluster sends nothing more. With all three controls paused for 20 s, the slowest of a stream of requests
took 11 ms, as the nodes take over before the lease ends.

The lease alone only bounded how stale a copy was. A gateway that had been paused for 1 s honoured a revoked token as it woke, and even a running one lagged by up to 25 ms.
So a change now waits until every gateway has said that it has it, or until the leases of the silent ones have run out. A request pays nothing for that.
A shorter lease would shorten that wait, but requests would then wait whenever control changed its leader.

Deleting expired revocations saved almost nothing, since a deleted row stays as a tombstone. Those tombstones now count as revocations, which brings back any that a wrong clock removed.

## Settings during a restore

| Option | Result |
|---|---|
| Keep the present settings in the command's memory, or in the backup's folder | A crash loses the first, and the second may be read-only |
| Leave them in force, and exempt the restore | Replicas, gateways and the webhook's sender would each need the exception, and an earlier block could not be told from the restore's |
| **Keep them inside the restore's settings** | One field that only the API reads, written in the same entry that blocks the repository |

A new cluster gets its pre-receive webhook after the copying and before any repository opens. Set first, it would judge old history, and stop the restore if the forge were down too.
Set last, it would miss the first pushes.

## Stalled connections

A cap for each token was not chosen: a token is known only once a connection has been accepted, and a forge may rightly use one token for everything.
Closing a connection only at the limit changes nothing below it. With 16,500 stalled requests of one token at the default limit, another token's `git ls-remote` took 1.4 s
while the last of them were still arriving, and 40 ms after that.
