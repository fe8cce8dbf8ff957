# Advertisements

Every push starts by downloading every reference: 2.2 MB at 30,000. Push has no protocol 2 to avoid
it. The figures here are from a shared 32-core AMD EPYC virtual machine under other load, so take them
as sizes. The small ones come from `go test -bench . ./internal/gateway/refs`.

## Keeping it ready

| At 30,000 references | Plain | Gzip | Gzip's size |
|---|---|---|---|
| Rendered for each request | 6 to 9 ms | 23 ms | 36.5% |
| Kept as chunks | 0.023 ms | 0.2 ms | 37.3% |
| The same, with each chunk's CRC kept | | 0.065 ms | 37.3% |

The gateway holds a repository as an immutable B-tree whose leaves are the advertisement's own packets.
A delta from a replica rewrites one leaf and its path, and moves the digest by the same changes, so a
missed change is caught at once. An update takes 5 µs at a thousand references and at a million. The
same leaves answer `ls-refs`, lookups and narrow advertisements, so there is no second index to keep
in step. A leaf is deflated and summed at most once, and a listing's CRC is combined from its leaves'.
Summing the text anew looked cheap in the small benchmark, but in the row `monorepo` it was 22% of a gateway's time, nearly all of it in reading the text from memory.

| Leaf | Update | Narrow listing | Full listing | Gzip's size |
|---|---|---|---|---|
| 1 KB | 3 µs | 0.9 µs | 93 µs | 42.1% |
| **4 KB** | 5 to 8 µs | 1.5 to 2.3 µs | 23 µs | 37.3% |
| 16 KB | 20 µs | 4.2 µs | 8 µs | 36.1% |

## A wrong turn: pacing the advertisements

With that in place, the benchmark's 700 bots still made only 4 commits a second on main. All 700 downloads shared the processors, so each
ended hundreds of milliseconds after its view was taken, and only one push can win from a view. So we sent long advertisements a few at a
time, and took the view after the wait. With one gateway, servers on 4 cores and bots on 4, two runs of 5 s each gave:

| At a time | Commits/s | Median attempt |
|---|---|---|
| All | 4.2, 4.4 | 468, 455 ms |
| 1 | 197, 162 | 1,305, 1,442 ms |
| 2 | 191, 82 | 770, 786 ms |
| 4 | 147, 50 | 704, 1,318 ms |

We shipped two at a time, and published 182 commits a second. **The figure was false for any real client.** The benchmark's bots read the
advertisement and then built their commit on the value in it, from memory that they all shared. Git does it the other way round: it fetches,
builds on what it fetched, and reads the advertisement last. For Git a fresh advertisement is worth nothing, and each moment spent waiting for one
makes its commit staler. Bots that kept Git's order made 0.5 commits a second, and an engineer's push to their own branch waited 2.4 s in the same queue.

The signs were there. One real `git` made 2.5 commits a second in that repository, and with compare-and-swap no crowd can beat a lone client.
A gain of forty times from a queue should have sent us to check the client first.

What keeps the benchmark honest now:

- A bot has a clone of its own, and learns of other commits only from the packs that it fetches and hashes (`content.Clone`). There is no shared tip to read.
- `TestBotsBuildOnWhatTheyFetch` runs the bots against stock Git, which refuses a commit that was built on anything else.
- `--git` replaces each bot by the `git` command, and the row `monorepo-git` runs both kinds side by side.
- The engineers are part of the workload, and the report counts the bots that never landed. A throttle that moves the wait to someone else shows.

## The cure: losers wait before they fetch

Main moves once in the time from a winner's fetch to its commit, so nothing may delay a client after its fetch. These are the options, with 700 bots that fetch first:

| Who waits, and where | Commits/s | An engineer's own branch, p99 |
|---|---|---|
| Everyone, for the advertisement, oldest first | 0.5 | 2.4 s |
| Nobody | 6.3 | 0.8 s |
| Everyone, for the advertisement, newest first | 10.4 | 5.8 s |
| **Subjects that have been losing, before the fetch's listing** | 19 to 38 | 0.1 to 0.5 s |

The first three rows were measured on the first version with another generator. The last is two runs of `scripts/targets`, row `monorepo`, on 8 cores for each side of a machine
that had other load; in the worse run the generator used 6.3 of its 8. `gateway/race` has the design. Its parts each answer one problem:

- **Most losses are silent.** Git sends no push if the advertisement shows that it has lost. So an advertisement that no push follows counts as a loss.
- **Gateways exchange nothing.** Each win releases one waiter at the winner's own gateway. So there is about one client at work in the whole cluster, however many gateways there are.
- **A long wait spoils a turn.** A bot that has waited 5 s has some 200 commits to fetch, and its turn would be slow. So in a long queue the turns go to bots that have just
  come back from a lost attempt, which have little to fetch. The rest are let go in a steady stream at the limit. They lose, but catch up, and come back as candidates.
- **Each gateway saw only its share of a bot's wins,** so with several of them, "longest without a turn" was close to chance. A replica now names the pusher with each change of the default branch.
  With four gateways on a busy machine, 109 of 700 bots never landed among 1,140 commits, where pure chance gives 137. Afterwards it was 128 among 780, where chance gives 230,
  and in a calmer run 11 among 1,120. With one shared subject, a run with as many commits left 160 out.

With the generator on a machine of its own, behind a tunnel, the same bots made only 1.5 to 2.2 commits a second. A bare round trip took 280 ms during those runs, so we take it that
the full advertisements filled that one link. If so, a fleet of bots on a slow link needs narrow advertisements.

What is left: bots that share a subject cannot be told apart before their fetch, so which of them wins is chance. A strict queue would be fair to them, but at 40 commits a second
each would wait 18 s, and then have 700 commits to fetch in its turn. And every bot must fetch every commit, so the nodes' work grows with the bots times the commits. Only [landing](landing.md) avoids both.

## Where an engineer's time goes

One run of the row `monorepo` gave 18.6 commits a second, and an engineer's push a p99 of 450 ms. We looked for the cause in the servers, and found it in the generator.
It needs 5 cores: about three fifths to inflate some 430 full listings a second, and a quarter to unpack what the bots fetch. Real clients do that on 4,700 machines.
The gateways need 2 cores and the nodes 4, mostly for the bots' fetches. When other work takes the generator's processors, everything waits inside it: in one such run
a gateway sent an advertisement in 7 ms, and the push followed 250 ms later. The bare round trip shows when this has happened. These runs of 15 to 50 s shared 16 cores with other work:

| Bare round trip, p99 | Runs | Commits/s | An engineer's own branch, p99 |
|---|---|---|---|
| 11 to 16 ms | 5 | 18.1 to 23.1 | 74 to 93 ms |
| 20 to 54 ms | 2 | 16.1, 19.1 | 110, 205 ms |
| 79 ms or more | 5 | 6.4 to 16.1 | 0.5 to 13 s |

The runs are from before and after the change to the CRC, which made no difference that this noise would let us see. Two guesses were wrong. The generator grows to 12 GB, and we suspected
its page faults. But neither sharing its large buffers nor `GOMEMLIMIT=3GiB` helped, so both were dropped. And losing bots receive only a third of the full listings.
The engineers' pushes and reads are the rest. At 0.8 MB each, the listings come to about 2.8 Gbit/s, so even with narrow advertisements for the bots a slow link would fill.

With a shared subject, the number of bots that never land is what chance gives: 166 of 700 among about 1,035 commits, where 700 × e^(−1035/700) is 160.
A gateway learns what a bot has only after the listing, which is too late to make it wait.

## Keeping the pack small

Git leaves out of its pack only what is reachable from advertised ids that it has. Once main has moved,
that may be nothing. On Git's own history, a one-commit push from 10 commits behind sent 292 MB to
stock Git. So an advertisement has `.have` lines for first-parent ancestors of the default branch, at growing distances. With 40 such
lines for that history, `git pack-objects` adds to the pusher's own objects:

| Behind by | 10 | 100 | 1,000 |
|---|---|---|---|
| Resent | 1.5 KB | 155 KB | 1.1 MB |

At first the gateway kept the tips that it saw go by, and read more ancestors from a replica once an hour. That had two faults: thinning dropped the
oldest tip, which left its clones with nothing, and the read cost 0.2 s for that history on a node that had just started. We had also guessed that a repository
with only one push needs no ancestors, but an imported history has clones from before the import. Replicas now store the list and move it as they publish (`store/ancestry`).

## Trusting a cached view

A POST needs the repository's settings, and a quorum read for them would add a round trip to every push. So a
cached view may say "go on", and the push carries the generation and settings that were assumed; if
the replicas find others, the gateway reads and tries again. Only a view brought up to date during the
push may reject it, or cause a webhook to be asked or a pack to be staged. A loser whose gateway already
knows better therefore costs one shared read, and its pack goes nowhere.
