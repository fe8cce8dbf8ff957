# Advertisements

Every push starts by downloading every reference: 2.2 MB at 30,000. Push has no protocol 2 to avoid
it. The figures here are from a shared 32-core AMD EPYC virtual machine under other load, so take them
as sizes. The small ones come from `go test -bench . ./internal/gateway/refs`.

## Keeping it ready

| At 30,000 references | Plain | Gzip | Gzip's size |
|---|---|---|---|
| Rendered for each request | 6 to 9 ms | 23 ms | 36.5% |
| Kept as chunks | 0.023 ms | 0.2 ms | 37.3% |

The gateway holds a repository as an immutable B-tree whose leaves are the advertisement's own packets.
A delta from a replica rewrites one leaf and its path, and moves the digest by the same changes, so a
missed change is caught at once. An update takes 5 µs at a thousand references and at a million. The
same leaves answer `ls-refs`, lookups and narrow advertisements, so there is no second index to keep
in step. A leaf is deflated at most once; the gzip time that is left is mostly the CRC.

| Leaf | Update | Narrow listing | Full listing | Gzip's size |
|---|---|---|---|---|
| 1 KB | 3 µs | 0.9 µs | 93 µs | 42.1% |
| **4 KB** | 5 to 8 µs | 1.5 to 2.3 µs | 23 µs | 37.3% |
| 16 KB | 20 µs | 4.2 µs | 8 µs | 36.1% |

## A fast advertisement was not enough

With that in place, 700 bots still landed only 4 commits a second, and the gateway's profile was
four-fifths socket writes and copies. The cost was not the problem; the age was. All 700 downloads
shared the processors, so each ended hundreds of milliseconds after its view was taken, and only one
push can win from a view.

So long advertisements of one repository now go a few at a time, and the view is taken after the wait.
`quorate bench monorepo`, one gateway, servers on 4 cores and bots on 4, two runs of 5 s each:

| At a time | Commits/s | Median attempt | Reads' p99 |
|---|---|---|---|
| All | 4.2, 4.4 | 468, 455 ms | 601, 670 ms |
| 1 | 197, 162 | 1,305, 1,442 ms | 4, 5 ms |
| **2** | 191, 82 | 770, 786 ms | 6, 53 ms |
| 4 | 147, 50 | 704, 1,318 ms | 11, 43 ms |

The machine grew busier during the last two runs. An attempt takes longer, but far more of them win.
Two keeps most of the gain with a shorter queue. A slow reader must not hold up the rest, so a turn
ends after the time that 200 MB/s would take, and nobody waits more than 5 s.

## Keeping the pack small

Git leaves out of its pack only what is reachable from advertised ids that it has. Once main has moved,
that may be nothing. On Git's own history, a one-commit push from 10 commits behind sent 292 MB to
stock Git. The gateway adds `.have` lines from two sources: the tips that it saw go by, thinned to one
for each doubling of their age, which cost nothing; and first-parent ancestors at growing distances,
read from a replica once an hour, or once a minute for a busy branch. With the 40 lines for that history,
`git pack-objects` adds to the pusher's own objects:

| Behind by | 10 | 100 | 1,000 |
|---|---|---|---|
| Resent | 1.5 KB | 155 KB | 1.1 MB |

Two wrong guesses. Thinning dropped the oldest tip, which left its clones with nothing; it now stays.
And a repository with only one push seemed to need no ancestors, but an imported history has clones
from before the import. The price is one more read at a repository's first push advertisement: 0.2 s for
that history on a node that had just started.

## Trusting a cached view

A POST needs the repository's settings, and a quorum read for them would add a round trip to every push. So a
cached view may say "go on", and the push carries the generation and settings that were assumed; if
the replicas find others, the gateway reads and tries again. Only a view brought up to date during the
push may reject it, or cause a webhook to be asked or a pack to be staged. A loser whose gateway already
knows better therefore costs one shared read, and its pack goes nowhere.
