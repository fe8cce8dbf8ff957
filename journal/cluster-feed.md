# One feed for the whole cluster

Stands in part: the log on each disk and the rule for repeats do. The cursor and the asking of every node were replaced, as [feed-at-scale.md](feed-at-scale.md) tells.

**Problem.** A forge must hear of every change in 1.8 million repositories. With only a feed for each repository it would poll them all,
or set 1.8 million webhooks, each of which costs its repository an extra voted entry a second. There is no global order to read:
each repository has its own, and no database may be on a push's path.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Gateways append to a queue in control | A crash between the commit and the append loses the event, unless the push waits for a second consensus. |
| A replicated log for each group | Repositories of a group would share an order, and so wait for each other. A cursor would have 16,384 parts. |
| Compare the groups' digests, as repair does | It finds which groups changed, but the reader must remember every repository's position. |
| A log on each disk; read each group from its first member | When that member dies, nothing but a clock says where to go on in the next one's log. |
| A log on each disk; read them all and pass on everything | Correct, but every event comes three times, and a move replays whole histories. |
| **A log on each disk; read them all, and ask the other replicas what the cursor covers** | Chosen. |

## Why it is right

A cursor is a sequence number for each disk. The invariant is that whatever a disk had published at its number has been delivered.
A disk publishes a repository's entries in order, so the delivered part of a repository is always a prefix: the highest position that any disk had at its number.
A page sends only what lies past that. If a replica cannot be asked, the prefix is underestimated, and events repeat. It is never overestimated.

Nothing treats failover, repair or moves specially. A snapshot is one change of many positions. A new disk starts at zero, and its peers vouch for what it copies.
The entries themselves come from the repositories' histories, so the log holds only names and positions.

Two details took thought.

- **Numbers are handed out before the write,** so batches reach the log out of order. A reader must not pass 6 while 5 can still appear. Holding a lock
  across the append would have been simpler, but a snapshot's install waits for an fsync. The store tracks the open numbers instead.
- **A reader causes no fsync.** Publishing is lazy, so on an idle node an event shows after up to 200 ms. Showing it sooner would let a crash
  reuse a number that a reader had seen.

An old disk that no witness notices keeps its id, and used to hand out numbers again that a cursor had passed. Its later changes then counted as delivered.
An independent check found that ([fault-runs.md](fault-runs.md)). For a while each run started its numbers at the clock's microsecond, which failed if the clock was put back too.

A first draft ended every round 50 ms after the first node had answered. A near, busy node would then have starved distant ones for ever. Now only a long poll ends so.

## Measurements

Three nodes and the load on 16 cores of a virtual AMD EPYC that other work was loading, so the tails are rough.
The load was `quorate bench fleet --repos 20000 --rate 1000 --reads 0`, and one reader followed with pages of 1,000.

| What | Result |
|---|---|
| The store's processor time for a push (`BenchmarkPush`, 128 repositories, three runs) | 155 to 162 µs with the log, 137 to 157 without; 3 more allocations |
| A push's p99, three alternating runs | 11, 15 and 26 ms with a reader; 16, 19 and 56 without |
| The gateways' processor time for a push | 1.27 to 1.48 ms with a reader, 1.18 to 1.21 without |
| From a push's arrival to the reader, five runs | p50 16 to 26 ms, p99 31 to 71 ms; no repeats |
| The same with a node killed | p99 212 ms; all 17,030 events, and no repeats |
| An empty page, with no repositories and with 20,000 | 1.4 ms, 1.3 ms |
| A backlog of 125,150 events | 4.9 s in pages of 1,000; 3.2 s in pages of 10,000 |

## What is left

- `cursor=now` cannot place a node that is down. When it returns, its whole log is read, though its peers keep that from reaching the reader.
- A reopening writes no change, so a reader learns of it only from the repository's next position.
- The cluster's post-receive webhook is a reader whose cursor is in control. Putting it in each repository's settings would have missed the
  repositories that exist, and added an entry for each delivery.
