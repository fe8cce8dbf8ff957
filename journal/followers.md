# A follower copies states, and a promotion changes one row

## The problem

With scripts around `backup` and `restore`, a failover of 20,000 repositories lost 28 s of pushes, took 96 s and ended every token. Both times grew with the repositories. Every clone in a remote office crossed the link whole.

## The design

The feed only names repositories. For each, a follower's gateway reads its own copy, asks the primary what has changed since, and commits the answer as one verbatim replacement, conditional on what it read.
A read, a change in the feed and a sweep all call that one function. So a lost event, a second copier or a crash can cost time, but no copy can go back.

| Question | Taken | Not taken, and why |
|---|---|---|
| Where the copier runs | In the gateways, on their code for fetches, staging and listings | As a client like `restore`: a reader's gateway would have to call it. A restore also takes four entries and several round trips, and merges settings where a copy must set them |
| What crosses | The net change, with its pack, in one round trip | The same entries: the coordinator would have to commit entries that it did not make, and a follower's own empty entries would shift the numbers |
| Positions | A copy shows its origin's | Its own: a position from a passed-on write would mean nothing to the next read |
| The reset of a promotion | Before each repository's first write | A sweep grows with the repositories |
| The fence | On the acknowledgement. A gateway looks at the row again after the commit, and if it has changed, asks the successor whether it has that position | On the nodes: a fenced replica must still record the entries that are being settled, and a paused coordinator's entry could be adopted after the drain |
| When the drain may begin | Once each gateway has said that it has the row | After the tables' lease: a loss would then rest on a clock |
| Pushes that never crossed | A fork at the old primary, for admins | Hidden references at the new one: that changes repositories behind their owners' backs, and has no place for a repository that never crossed |
| Rights | The rows of six tables, compared by 256 sums. Every answer about a repository has their total | A feed of their own would make a revocation only as quick as that feed |
| The link's credential | A secret for each region, given only to the holder of the cluster's key | An admin token ends with its key's rotation, and must not be able to read the signing keys |

None of the alternatives was built.

## Wrong guesses

- **That the net change is enough.** The history checker found `not our ref` at once. A client had seen a commit at the primary, a forced push replaced it, and the follower never got it. CI does just that.
  A delta now stops at each state of the last ten minutes whose value a later entry forces off.
- **That a drain reaches the feed's end at once.** The first planned switch of an idle pair took 59 s. A disk tells a quiet shard of the changes that it has passed over only once a minute. It now does so whenever a reader asks for the end.
- **That the feed's end has every acknowledged push.** A coordinator can die between its answer and the publication. Each node now also names the repositories with an entry that is only recorded.
- **That owning a shard is enough for a pack to cross once.** A shard changes hands while a pack is on its way, as when the second gateway starts. Large packs are now claimed on the board.
- **That a fork of unsent pushes could take its parent's readers.** An independent check blocked the parent at the new primary, and then read the fork with a reader's token.
- **That any word of a later term was a cue to go on with a switch.** The same check saw a returning primary take its role back unasked, with no drain, so its successor's pushes went into unsent forks. Two greetings at once made it ask for a yield, and its stored record still said that it led.
  Now no word makes a region lead, only the region that yielded can restart a switch, and only `promote` can ask for a yield.
- **That `copy` events could serve `repo restore`.** They have the times and numbers of their crossing, so it restored a wrong state. History now begins at the last of them.

## Figures

`BenchmarkFollower` with 100,000 repositories, 1,000 pushes a second for 12 s and a round trip of 80 ms. Both clusters and the load shared 32 cores, whose waits for the host came to 367, 243 and 78 s.

| Run | First copy | Lag: p50, p99, slowest | Planned switch | Refused in it | Forced | Primary's p99 alone, and followed |
|---|---|---|---|---|---|---|
| 1 | 35.7 s | under 0.25, 0.4, 0.75 s | 1.32 s | 1 | 0.14 s | 22.1, 28.6 ms |
| 2 | 30.5 s | under 0.25, 0.4, 0.75 s | 1.60 s | 0 | 0.14 s | 16.4, 21.0 ms |
| 3 | 31.1 s | under 0.25, 0.4, 0.5 s | 1.34 s | 0 | 0.14 s | 15.0, 26.2 ms |

The lags are bounds of the buckets of `quorate_follower_copy_seconds`, which has one sample for each copy: that of the oldest push in it.
With 2,000 repositories at 200 a second, on an overloaded machine, the two switches took 1.30 s and 0.11 s. A forced switch from a paused primary took 6 s, which is two greetings' timeouts.
Four clones at once of a new repository of 150 MiB, through two gateways, took 157.3 MB over the link.

The aim of 0.3 s at p99 is missed. The link accounts for 120 to 200 ms: a wait for the next poll, half a round trip for the page, and one for the change. A busy repository also waits for its last copy.
A feed that streams would save up to 80 ms, but would stall behind a proxy that buffers. It was not tried. How much of the primary's higher p99 is its answers, and how much the shared machine, was not separated.

## What is left

- A first copy is one pack, which cannot be resumed.
- Objects that are pushed to two relatives after the fork cross for each. So can a branch's, in a repository of over 256 references, when another branch is first built on it.
- A former primary that misses over four promotions may keep pushes that did cross.
- Events and idempotency keys do not cross.
- Each shard's sweep lists all repositories, so eight shards list them eight times.

It added about 5,300 lines and deleted about 200, apart from tests and generated code.
