# Tenants: limits and usage without a stored total

The count and the rate have since changed: see [tenants-ledger-and-rate.md](tenants-ledger-and-rate.md).

## The problem

An adopter could cap and bill nothing by customer. A fork had no quota, a customer with an admin token lifted its own, and no listing had a size.
Every earlier feature that kept a fact about repositories outside their logs had bred bugs where it met deletes, restores and followers.

## What a tenant holds

| Option | Why not, or what it costs |
|---|---|
| A counter in control, changed with each create and push | Control would be on the path of a push. A write and its counter are two transactions, so every unknown outcome, restore and switch leaves it wrong for good |
| A counter in one repository's table | The same two transactions, and one group that stops all of a tenant's pushes |
| Each node reports only the repositories for which it is the first replica that is up | Small reports, but two nodes that disagree on who is up count a group twice or never, and a refilling node reports too little |
| **Nodes sum by group on request, and the gateway takes each group from the member that has come furthest** | Chosen. Nothing is stored, so nothing can stay wrong |

"Furthest" is the sum of the positions under the prefix. Tombstones stay, so every write raises it, and a replica that has missed deletes does not win by having more.
An entry that is only recorded counts, since it may have been acknowledged. So any majority of a group shows all that was answered before the count, and a paused node holds nothing up.

A node scans a prefix once. After that a write only marks its repository, and a count measures the marked ones.

A fork is charged only for its own packs. That left a way round the limit: push, fork, delete the parent, and push again. A deleted repository now counts while a live fork descends from it.
Counting all deleted repositories was rejected. With forks that live for an hour and 14 days of history they are 336 times the live ones, and a delete would seem to free nothing.

## Holding a limit across gateways

A count for every write would be exact, and would cost a round to every node. A count on a timer lets through any amount between two ticks.
A gateway instead lets through a hundredth of the room that it last saw, and then counts again. That bounds the overshoot with no clock in the bound, and limits under 100 are exact.
In the unit test, 20,000 creates from 32 clients stop at exactly 20,000 after under 1,000 counts.

A first version of the rule would have refused a write that only its own gateway's writes in flight stood in the way of, although the count might already include those. Such a write now waits for up to four counts.

The rate is divided by demand through a board in control, once a second. Giving each gateway the whole rate was simpler, and wrong by the number of gateways. Dividing it equally refuses a tenant that is under its rate and uses one gateway.
A Git command is charged at its first request, so that none is cut off halfway. Its later requests have a bucket eight times as large, since a client can skip the first.

## Counters

Each process posts its running totals under its own name. Adding differences to one shared number counts twice whenever a transaction is repeated. Asking the live processes makes a bill fall whenever one is down.

Short work is timed by the length of its turn on the event loop. The first run on a starved machine billed 1,414 seconds in five minutes on three cores: most of each turn was a wait for a processor.
Turns are now scaled down so that their sum is no more than the process has really used.

## The create scope

Two things lifted a restriction without touching a setting. A fork of a repository with a quota had none, so the scope's forks inherit it. And a protection rule names its pushers by subject, which the maker of a token chooses.
Refusing other subjects would leave a platform unable to name its agents, so the subject gets its maker's as a prefix.

## Expiry

| Option | Why not |
|---|---|
| Compare the last entry's date with a majority's clocks | A gateway whose clock is behind dates a fresh write in the past, and clocks that share a bad source jump together |
| A delete that is conditional on the position, in the vote | An entry with no push can come between the votes and their entry, so a replica that replays it would decide otherwise |
| Conditional on the digest of the references | A push and its undo between the check and the delete go unnoticed |
| The node deletes, as it purges tombstones | It passes the regions' fence, so a primary that has just yielded would still delete |
| **Each replica times its own idleness on the monotonic clock, a majority agrees, and the coordinator checks the last entry's id at the delete's turn** | Chosen. It can only be late |

The simulator's scenario failed at its first run. The router copies a push field by field, and dropped the new condition, so the delete was unconditional. The process tests had not been written yet, and would not have seen it.

## What it costs others

A turn of the event loop pays 3 ns with no tenant set, 38 ns with ten and 93 ns with 10,000, and allocates nothing (`BenchmarkAnothersPush`). A push's other checks are the same search. Whole pushes were not timed before and after.

## Nearly 100,000 forks

One run on a quiet 32-core machine, with 16 cores for three nodes and two gateways. `bench agents --tenants 10 --leave --pushes 1 --rate 750` ran for 165 s under one tenant with `--max-repos 28010 --expire-after 42s`.
The lifetime stands for an hour, and the rate is 27 times what 100,000 forks an hour would need.

| | |
|---|---|
| Forks made; refused at the limit | 95,783; 29,467 |
| The most at once, sampled every two seconds | 28,129, which is 0.4% over |
| Deleted by expiry | All 95,783, the last of them 42 s after the generator had exited |
| Expiries that came second, and were rejected | 45,544 |
| `tenant list`; `repo list` of 27,417 with sizes, under that load | 0.09 s; 3.8 s |
| p99 of 500 pushes a second to other tenants | 15 ms calm. 358, 318 and 199 ms beside it. None failed |

**That run does not show that other tenants are unharmed.** The load was more than the servers could carry: 84,000 of the agents' 94,000 clones failed.
The generator also exited 1, and its log was not kept. A fork that expires before the generator's last read of it counts as a broken promise, which would explain that, but it is a guess. The shorter runs below broke none.

A second session on the same kind of machine timed the other tenants' 500 pushes a second in windows of 7 s:

| Beside | Their p99 in ms | |
|---|---|---|
| Nothing | 16.7, 13.6, 12.5 | |
| 250 forks a second, held to 3,000 that live for 15 s | 14.0, 11.8, 13.3 | No agent failed, apart from the refusals at the limit |
| 750 forks a second, for 55 s | 285, 266 | The generator had time to spare, and over a third of the agents' reads timed out |

So a limit on repositories does not protect others from a tenant that overloads the machine by forking and cloning. That was not profiled. A fork comes through the API, which runs off the event loop and so outside its shares. `--max-rate` was not set in these runs.

The second expiries come from the other two replicas, which post the same repositories when the first's deletes are over five seconds behind.
The forks' contents leave the disks by the purge that ends every deleted repository's `history`. That is at least 48 hours, so no run has shown it.

## 110,000 forks, to the end

One run on a machine with a load of over 100, so it says nothing of waits. `bench agents --tenants 1 --leave --pushes 1 --rate 260` ran for 470 s on three nodes, with `--max-repos 15000 --expire-after 60s`.
The build differed in two constants: `history` could be a minute, and nodes looked for old tombstones every 30 s, and not every hour.

| | |
|---|---|
| Forks made; refused at the limit while measuring | 110,142; 12,578 |
| The most at once, sampled about every six seconds | 15,011 |
| Deleted by expiry | All |
| Folders of packs on a node | 83,187 near the most, and only the parent's about five minutes after the load |
| Left on a node | 159 MB of database, which is 1.4 KB for each tombstone, and 2 MB of log |
| Broken promises | None. 22,453 of the agents' checkouts timed out, as long work gave way on the full machine |

**The earlier exit 1 was very likely the generator's.** It came again in an overloaded run with a short lifetime, and this time the log said `the final read failed: … 404`.
A fork whose last read has timed out is read again at the end of the run, when it has expired as it should. So a lifetime must be longer than the run if reads may fail.

## Beside a tenant that forks, again

These are single runs of `expiring-forks` on a quiet 32-core machine, with 16 cores for the servers, and 500 pushes a second by others.

| Forks a second | Others' p99 in ms: calm; beside | The servers' idle cores |
|---|---|---|
| 250 | 6.8; 10.7 | 4.2, and 1.2 that waited for the disk |
| 750 | 8.1; 48.5 | 0.6, and 1.4 |
| 750, with the data in memory and no sync of linked files | 7.0; 35.6 | 1.6 |

None of their pushes failed. Three more runs at 750 were cut off by the measurement's time limit before they printed.

The guess that the API's requests pass the shares was mostly wrong. They take turns at the gate, and a slow push had spent 24 of its 34 ms in the commit and none at the gate.
The processors are simply full, and with the data in memory it is little better, so it is not the disk. Checkouts do give way, but nothing slows the forks, and each brings a checkout and pushes. Linking was 16% of a node's profile.

### Two cures

One lets a tenant make only a few forks at once through each gateway, so that its rate falls as the nodes slow down. The other leaves out the sync of each file that a fork links to.
They were run in turn on a 32-core machine, with 750 forks a second offered through two gateways, beside 500 pushes a second for 6 s.

| Cure | Others' p99 in ms: calm; beside | Times calm | Forks made; failed | Stolen |
|---|---|---|---|---|
| No sync of links | 7.1; 46.6 | 6.6 | 7,500; 0 | 0.6% |
| Two at once | 10.1; 9.1 | 0.9 | 2,769; 4,731 | 1.2% |
| Two at once | 6.8; 13.4 | 2.0 | 2,384; 5,116 | 15.5% |

Five more runs were cut off by a time limit of 55 s before they printed: both with neither cure, both with the two together, and one without the syncs. So the comparison with no cure is the 6.0 above.

Leaving out the syncs gains nothing, as the processors are what is full. It is in `experiments/forking/`. Turns meet the target, and do so by refusing forks.
Two at once served only 230 to 280 a second, which would fail a tenant at 250, where the others wait just 1.6 times as long. So the product allows three, which should serve about 400.
**Three has not been timed.** A fixed number also holds a tenant back on idle nodes. A limit that follows the nodes' spare time would not.

## A client that skips Git's first request

It can still reach eight times its rate at each gateway. Git carries nothing from one request of a command to the next, so a gateway cannot tell a stray POST from the rest of a command that began at another gateway.
These rules were thought through, and none was built:

| Rule | Why not |
|---|---|
| A later request that no first request here has paid for counts as a command | A balancer that alternates sends each push's GET to one gateway and its POST to another. A tenant at 60% of its rate would be refused |
| Each first request earns eight later ones, and the rest get the plain rate | A batch of Git LFS is followed by 100 transfers, which would get an eighth of today's pace. A program that also sends first requests keeps its factor of nine |
| Pushes' POSTs get a shared rate of their own | It needs slack so as not to cut commands off, and leaves the fetches, which cost more |

Such a tenant still gets no more than its share of a busy machine.

## What still stands in the way

- Tombstones' rows stay for good, and each hour a node reads all those that still have contents. At 100,000 forks an hour that is 34 million in 14 days. Short-lived forks want a shorter history of their own, which the 48 hours of idempotency keys forbid today.
- `tenant list` reads every process's post. That was not measured with a thousand nodes and thousands of tenants, where it may be tens of megabytes.
- A count asks every node, even for a tenant that lives in one group.
- A gateway's processor time for the API and SSH is not counted.
- A name that is deleted and used again keeps its earlier generations in a backup for good.
