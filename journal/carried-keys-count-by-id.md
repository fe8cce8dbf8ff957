# A carried key counts only if the primary finds its state by id

**Problem.** A follower stores the primary's keys and owed events, and counts one once its past includes that position. A position can be used twice.
[One way for that to go wrong](bugs/regions-early-keys-outlast-put-back.md) was known. A review left three more leads, and reading the code for those gave two others.

| Case | Result | Test |
|---|---|---|
| Keys cross ahead of their references, and a snapshot undoes the writes | Known. The webhook also heard three lost events, and missed three real ones | `TestKeysAndEventsThatCrossAhead…` |
| `isFound` takes a delta from the creation for proof | Confirmed on real processes, with an interrupted first copy | `TestKeysThatCrossAheadOfAFirstCopy…`, `TestADeltaFromTheCreation…` |
| A follower has a lost write, and misses the forced switch and the failback | New, and confirmed on real processes. It needs no snapshot. The primary's log still leads from that entry, so it sent a delta, and the lost key counted | `TestAFollowerThatMissesAFailback…` |
| `copyRows` applies a delta's lost rows after the tally has matched | Only in a unit test. On real processes the lost landing was under ten minutes old, so it had a step of its own, and its row was then replaced | `TestADeltasRowsThat…` |
| A later page of carried entries is of another history than the first | Found by reading. A page now names the id of its last entry | `TestEveryPageOfCarriedEntries…` |
| `carryKeys` does not check that the primary has the copy's state | True by reading, and not run. It served only earlier releases, and is deleted | |

**Options.** None but the last was built.

| Option | Why not |
|---|---|
| Give followers the primary's log, with Raft's log matching | About 1,500 lines. Stored copies would need the present rules beside it for as long as their calls are owed, so little could be deleted |
| Put all keys in the entry that moves the references | A day's keys have no bound, and an entry has |
| Block the copy from its first early entry on | A primary that is lost meanwhile leaves a blocked repository, where it now leaves a whole one |
| Void all keys after any interrupted copy | Each retry takes a day's keys again, and a second gateway looks like an interruption |
| Record the abandoned entries, and have replicas vote by that | The list has no bound |
| **Record the state that the early entries lead to** | Chosen |

**The rule** is log matching, applied to the last entry alone. Ids are chained hashes, so a history that has the last state has all before it.
A copy keeps its entries only if the primary finds that state. Otherwise it voids them all, as it already did when its own state was not found.
A delta counts as finding it only if it starts at that very entry, since the primary's last adoption.

**Costs.** An ordinary copy asks and stores nothing more. One that was interrupted costs the primary one more look-up, and takes a day's keys again only if that fails, or the primary runs 0.7.0.
An early entry now changes the Origin, and so fails another gateway's copy. Two gateways could have failed each other for ever, so a gateway claims the family first, as it does for a large pack.

**What remains.** Until level 13 the state is not recorded. Early entries that 0.7.0 left behind are not recognised. Their keys end after a day.
