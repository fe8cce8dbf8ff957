# One ledger for a tenant's bytes, and one count for a command

This replaces three choices in [tenants.md](tenants.md): the furthest member, the four counts, and the larger bucket for later requests.

## The problem

Testers passed `--max-bytes` by undeletes, transfers and locks, since each operation worked out by itself what it adds. Counts missed acknowledged writes.
Direct posts got 16 times the rate, while one push with Git LFS counted 40 times.

## What a write adds

Teaching the gateway the count's rules, for ancestors and inherited files, would have been a second copy of them.
The node's sums are now a ledger that reads nothing, so it can make a change, read the sums and take the change back. An undelete and a transfer ask for that.
A push is still admitted by its size, since a question to the nodes would be on its path.

A fork's parent was found by name. Generations do not help: an undelete draws a new one, and a fork records none of its parent's. Comparing storage ids would rest on clocks.
So the rule goes by what is shared: the origins of the fork's links, and the ancestors that answer for its files. Only repositories that exist borrow, so names that are used again can form no cycle.

## A count from a majority

| Option | Why not |
|---|---|
| Wait until a majority's sums agree | Under load they never do, and not for as long as a repair takes |
| Fetch every row from members that differ | A family of 100,000 forks is one group, and any write in flight makes it differ |
| Add up each bucket's sums from the member that is furthest in it | A deleted parent's bytes depend on forks in other buckets, and two members can cross within one |
| **Compare digests by bucket, and have one member's ledger assume the others' later rows** | Chosen. The rules stay in one place, and what is sent follows the difference |

A merge reads all of a group's rows in a node's memory. That was not timed with 100,000 forks.

## The rate

Git carries nothing from one request of a command to the next. The earlier account rejected credit because a balancer may send the first request to another gateway. Two things answer that.
Gateways post their spare credit with their demand, and the requests without credit share it. And such a request waits for its turn and is not refused, so a wrong guess costs time and fails nothing.

Credit is by step. With one kind, a first request would have paid for as many whole fetches as a fetch may have rounds.
A bucket for each step, with no credit, was simpler. But a tenant would have had its rate in direct pushes, again in direct fetches, and again in ordinary commands.

In the unit tests, with a rate of 20 and 60 offered, each mix of direct requests settled at 20.0 to 20.1 through one, two and three gateways. In the first quarter of a minute, a flood of all kinds got as little as 13, while the gateways paid back what each had allowed at first. With a rate of 100, all of 80 commands a second were served though each request went to the other gateway.

What cannot be told apart stays generous. After one fetch's first request a program may send 64 batches, as a large clone does.
