# Renames: one row decides, and a gateway guesses

## The problem

An adopter could rename a repository only by copying it, which lost its rules, events and forks. A forge's own mapping of names left the cluster's tokens going by the stored ones:
after a transfer the old organisation's `acme/*` still had access. Another customer's fork had to be called `acme/app~newco`, with the same result.

A name decides its group, so two names are in two groups, and the protocol has no transaction across groups.

## Where the name lives

| Option | Why not, or what it costs |
|---|---|
| Move the data to the new name's group | A transaction across groups that lasts as long as a copy, which a backup or a forced switch can split. It parts forks from their parent |
| A table of names in control, cached everywhere | Every process would hold a row for each fork of any name. Renames and forks would need control, and a replica could not vote on a name that its cache may not have yet |
| **The repository's own row has its name, and an alias under that name is a hint** | Chosen. The rename is one voted write, in order with the pushes |

An alias is a tombstone with one more field. Followers, doubling, moves and repairs carry it with no code of their own, so the design's sweep that rebuilds aliases was not needed:
a follower copies the alias before the name, a restore claims the names before it creates, and repeating a rename rewrites a lost one.

The design had three operations and a count of renames. One operation and one count do: every write of a row's names must raise its count by exactly one. That is the rename, the alias, and the fence that stops a slow rival.
A fork of any name is the same claim, followed by a create in place of the rename. Its stored name is random, since one that was computed from the name could be taken first by the parent's owner.

## A mistake that the proof found

The first rule let a claimant rewrite its own alias with the count that it had read. Take two renames of one repository, a slow one at count 3 and a fresh one at count 5.
The slow one lowers the alias to 3. A rival sees that the repository is past 3, takes the name without a fence, and the fresh rename still commits: two holders.
A claimant now reads its own row again after the alias. The simulator has that mutant, which its model of racing and dying gateways kills.

The coordinator answers the losers of a race without a vote, and so would have told an old owner what a reference holds now. It compares the names too.

## Not paying for a look-up

| Option | Why not, or what it costs |
|---|---|
| Resolve every name first | One more round to a majority for every request, and the answer can still be stale when the read comes |
| Resolve first, and cache that under the read lease | A cold request still pays, and a write's safety would rest on a clock |
| **Guess, and hold every state to the guess** | Chosen. The state that a request reads anyway has the name. A wrong guess costs two reads and a retry |

The risk is a handler that reads a state and forgets to check it. So handlers read through three helpers, an admin who is not the cluster's is always looked up,
and a test calls every endpoint of the OpenAPI file as the old owner, through a gateway that has not heard of the transfer.

A token that does not match the address must be looked up before it is refused, as it may be the new owner's. That read waits in its own tenant's turn, or anyone could use up another's share.

## What went wrong

- A purge first read the state, to check the name before it destroyed the stage. Two existing tests showed that a repository which is too damaged to be read could then not be purged.
- Tenants' counts take each group from the replica whose positions add up to the most. A transfer lowered that sum, so a replica that had missed it would have won. A repository that has left still adds its position.
- The sweep of Git LFS deletes only in a family that the cluster has a record of. An alias looked like such a record.
- A tester restored a purged, transferred repository over an unrelated one that had since been made under its stored name, and so gave its commits to the first owner. The stored name is no identity.
  A restore now needs equal present names, or the same generation. An id that outlasts restores would let a standby follow renames by itself.
- The `create` scope could shed a repository's hook script by renaming it, pushing, and renaming it back. Running the scripts of former names would run the old owner's, so such a rename now takes an admin.
- After a lost alias, a gateway that remembered the route went on using it while another gave the name away. Routes are now forgotten at a reopening of the alias's group, and at a promotion.
- A tester lost a transfer in a forced promotion. The unsent fork then went by the repository's present name, and showed the new owner's pushes to the old one. It now records the name of its time, and needs an admin of both.
- The hook server reads a push by a POST, which the client did not follow to the new name. One call that was due at a rename held up all later ones for good.
- A push behind a load balancer may reach a gateway that first learns of the name after the whole pack has arrived. So the write begins again under the right name, and keeps the pack.

## Figures

The manual has the times of renames, forks and listings. They are single runs on a machine with a load of 110, with its data in memory.

In a gateway, a push, a listing and a fetch of a repository that was never renamed make 133, 58 and 71 allocations, both before and after (`TestAPushAndAReadStayWithinTheirAllocations`).
Such a push sends no more bytes or messages, as its name is left out. Whole pushes were not timed before and after on a quiet machine.

## What still stands in the way

- The first name stays taken until a purge, as its row holds the data. To free it, a row would have to be both a repository and an alias, and a purge or a copy of the one would have to spare the other.
- A listing reads each aliased repository: 2,000 took 208 ms, against 51 ms. A node could answer for many at once.
- A follower of a prefix goes by stored names, so it does not cache a repository that was transferred in. Its feed and its sweep would have to follow aliases.
- The door of an overloaded gateway goes by the address and reads nothing. So the old owner's requests count toward the new owner's share until the handler turns them away.
- A deleted parent whose only forks are other tenants' counts for nobody until its history ends. Charging the parent's tenant would let a stranger's fork use up its room.
- To find a repository whose alias was lost, each gateway lists all repositories once, at its first status after a reopening or a restart. It does not look for the aliases of former names, or of deleted repositories.
- Aliases' rows stay for good, as tombstones' do.
