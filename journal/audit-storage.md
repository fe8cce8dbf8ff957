# An audit of the store and the protocol

The code that is new since `6df6f7f` was read by a model that had not written it. The aim was faults that lose data, give a wrong answer,
leak, or stop a repository or a node for good. Each suspicion was shown by a failing test, or dropped for the reason given here.

## What was read

All of `internal/store`, `consensus/{replica,witness,policy}`, `git/{intake,land}` and `repair/copier`; the coordinator but for its moves, claims and handovers;
`server/node`'s start and chores; and `git/pack`'s sources, files and assembly. Of control, the planner's term and its transactions.
Not read: control's reopening and placement, the router, `git/{diff,fetch}`, and most of `git/browse`.

These assumptions were checked against the source, and hold. What the store assumes of the kernel was not checked in that way.

| Of | Assumption |
|---|---|
| Pebble | A batch can be reset and used again after a commit, however large it was. `AsyncFlush` covers all that was committed before it |
| Git | `--keep-pack` takes a file's base name, and leaves out an object that a kept pack has even if it was found in another. A second bitmap in a folder is ignored |
| etcd | A transaction's nested ones may each have as many operations as it has left of 128, so 120 conditional writes fit |

## What was found

| Fault | Kind | Test |
|---|---|---|
| A chain of landings on a presumed state that went back to settle gave back only its first landing. If that expired meanwhile, the second took the branch's turn and was never run | A branch took no push until the epoch ended | `AChainThatStartsAgainOutlivesItsFirstLanding` |
| A push to a fork could name an object of the parent's as a delta's base. The delta was applied first, and the refusal quoted the id of what it made, so one copied byte could be told from its hash | Leak, to anyone who knew an id | `AForksRefusalOfADeltaTellsNothingOfARelativesObject` |
| A fork's set-aside copy kept its hard links to the parent's packs through the parent's prune, and `erase` did not name it | A secret outlived `erase` | `APruneReachesTheLinksOfAForkThatWasSetAside` |
| Links that a failed or interrupted fork had made were listed nowhere, so no purge or scrub found them | The same | `APruneReachesTheLinksThatAFailureLeftUnlisted` |
| A fork of a fork asked whether its donor was due a prune after it had made its links. If the prune ended in between, it kept the destroyed packs | The same | `AForkTakesNoDestroyedPacksFromAnotherFork` |
| A prune looked for a recorded fork only when it began, and dropped the packs of one that was recorded while it ran | An acknowledged record lost its objects | `APruneKeepsTheLinksOfAForkThatIsRecordedMeanwhile` |
| A folder of the first release that had lost its database was reported as a full disk | The node waited for room for ever | `AFolderWithoutItsDatabaseIsDamagedAndNotFull` |

Five of the seven are about forks. They share one cause: a hard link, or an object that is stored and not reached, is held outside the list that the other code trusts.

Asking the fork's history about every base before using it would cost each small push a run of Git. So a small push is asked only when it is about to be refused.
A staged pack is always asked, because whether staging succeeds would itself tell. Bases at the tip of the default branch are found in process, and others take one run of Git. That cost was not measured.

## What was dropped

| Suspicion | Why it does not hold |
|---|---|
| A prune drops the base of a later delta, or an object that a push sent again | Both are on the push's edge, and a prune that lacks any of the edge is discarded |
| Cleaning removes a recorded pack, or a purge erases one | Eviction refuses a zone with a recorded pack, and a prune lowers its address to the recorded one |
| A fold appends to a thin pack that is being rewritten, or a crash leaves half a fold | Claimed packs are sealed under the fold's lock. Only listed bytes count, and the next fold overwrites the rest |
| A large set of references reads a database that is ahead of it | Old values are on the undo chain before the batch can be applied |
| A reader of the change log sees a number that a crash takes back | It is shown only numbers whose batches are applied |
| A crash during the upgrade leaves tags unindexed | Its key is durable before the stamp changes, and is deleted last |
| A presumed settle misses a committed entry, or a forgotten repository gets two entries in one epoch | The own replica and the confirming one are a majority with nothing recorded. A replica refuses a second entry of the same epoch |
| A vote depends on what a replica happens to store | Size and quota are the gateway's. Landings count what they ask for, cached or not. What a fork's history reaches gives only the verdict that blames nobody |
| The table of open files serves a deleted file | Pack names are never reused, and a staged pack or a segment is forgotten when it is replaced |

## What was left

- A fork's pusher who knows an id can still tell that a relative has the object, for example by naming it as another kind. [forks.md](../docs/forks.md) says so.
- A fork that fails and a plain repository of the same name get the same storage id if the name's last generation lies in the future. The second would then list the first's links. Since fixed: `TestAForkAndAPlainRepositoryNeverShareAStorageID`.
- One entry from a clock far ahead keeps all later history from being trimmed until that time. Since fixed: `TestAnEntryFromTheFutureHoldsUpNoTrim`.
- A fork's set-aside copy on a node that has left the group is deleted for a purge of the fork or of the family's first repository. For a purge of another fork it is only named. [Since fixed](bugs/orphan-outlives-another-forks-prune.md).

## The changes to tests

| Change | Judgement |
|---|---|
| `WholeMachinesFromBeforeAReopening` waits for the node to say that it waits | Stricter than before: it now also requires that the node does not serve |
| `AReplacedDiskIsFilled` starts its empty disk with control up | Right. An empty disk now waits for control by rule 16, and the assertions are the same |
| The simulator unmounts no disk while a group is short of members | It hides no fault. With that undone, 1 of 112,000 seeds failed, and gave no wrong answer: the group had moved onto two stand-in folders and lost both at once. That is the loss of a majority. [placement.md](../docs/placement.md#when-most-copies-are-gone) now warns of it |
| A reopening may revive a refused push | True, and unavoidable: a survivor cannot tell a recorded entry that was refused from one that was acknowledged. But the check excused every push ever made to that repository. It now excuses only those that a survivor had recorded, or that had no answer yet. 112,000 seeds pass |

Two of the store's tests failed now and then under the race detector on a busy machine. `APowerCutAtAnySync` shared a list between two goroutines.
`HousekeepingKeepsUpBesidePushes` gave the scrub 25 s to come round, though it rests twenty times as long as its last visit took. It now has the scrub rest only as long, with the same limit and assertions.
