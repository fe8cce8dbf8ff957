# Post-receive webhooks, import and backup

Figures are from one busy 32-core virtual machine, with three nodes on it.

## Where the webhook's queue lives

**Problem.** At least once, in order, through failover, with nothing on the push path.

A queue in the gateway dies with it, and one in control puts a database on the path. History is already a replicated,
ordered queue, so only a cursor was missing. It is `Meta.Delivered`, raised by an entry at most once a second.

- **The signal comes from the store, not the replica.** The store already accounts for every change of state, at start,
  on publish, on a snapshot and when a group leaves. One callback there covers them all, and leaves the replica and the simulator as they were.
- **An entry that raises the cursor is itself past the cursor.** Then every repository with a webhook would look one behind, and a start
  would read each one's history to learn otherwise. `State.Next` moves the cursor over such an entry, so `Delivered < Position` is exact.
- **A wrong first design** had the vote on a settings change name the position as the new cursor. An empty entry can come between
  a run and its record, and a replica that ran the push late would then vote differently. That moved to `State.Next` too.
- **One event a call** would cap a repository at one push a round trip, so a call carries a batch.
- **Standby replicas poll** whether the first is up, instead of being told. That also covers moves, and a first replica that is up but stale.

`quorate bench fleet --repos 200 --rate 1000 --reads 0`, 7,065 pushes, to a receiver on loopback:

| | Nodes' CPU | Push p99 | Push to delivery, p50 / p99 / max | Delivered | Repeated |
|---|---|---|---|---|---|
| No webhooks | 25 s | 16 ms | | | |
| One on every repository | 32 s | 23 ms | 7 / 20 / 55 ms | 7,065 | 0 |
| The same, and a node killed | | 61 ms | 7 / 178 / 601 ms | 7,065 | 346 |

## Transfers speak Git's protocol themselves

`git push` and `git fetch` would need the token in a child's environment, several processes a repository, and for a backup a
mirror of everything. A bundle is only a header and a pack, so backup writes the gateway's answer straight to the file, and restore
sends a lone bundle's pack as it is. Neither then starts a process. Import needs `git pack-objects`. It began with four
processes a repository; reading HEAD from its file made that two, and took 2,000 small repositories from 36 s of CPU to 23 s, or
from 22 s to 9 s when nothing had changed.

Slices are sized by trying, since what a pack will weigh is not known until it is made. Git's own history took 67 s of the
client's CPU in 64 MiB slices, and 12 s in one piece.

A restore marks its unfinished repositories by their default branch. A file of progress would be lost with the machine that ran it, and
"holds a subset of the backup" cannot tell an unfinished restore from a branch deleted since.

## What a search for a purged secret found

`test/forge` looks for an incompressible secret in every file of every node and gateway. It found it in two places: the cache of
clones, whose files have no name, and a disk that was set aside after it had missed the purge. A purge now reaches both.

## Sizes of the operating commands at `6df6f7f`

One run each on an overloaded 32-core machine, so they are upper bounds, and are not in the manual.

| Input | Import | Again, unchanged | Backup | Again, unchanged | Restore |
|---|---|---|---|---|---|
| 2,000 repositories of 32 KiB | 6.3 s | 1.5 s | 4.2 s | 0.6 s | 5.0 s |
| Git's own branches and tags, 303 MiB | 27 s; 80 s in 64 MiB slices | 0.1 s | 12 s | | 16 s |
| 120,000 references | 2.1 s | 0.9 s | 0.6 s | | |

| Command | 10 repositories | 50,000 |
|---|---|---|
| `status`, `nodes list`, `nodes pin`, `control set`, `control snapshot` | 0.2 s | 0.1 to 0.3 s |
| `repo …` or `verify` for one repository; `token …` | 0.1 s | 0.1 to 0.2 s |
| `repo list` | 0.1 s | 2.3 s |
| `verify` | 0.2 s | 12 s |
| A first `backup` | | About 570 repositories a second, over its first 14 s |
