# An audit of the gateway, the API and the read path

The code that is new since `6df6f7f` was read by a model that had not written it, and then used on a cluster from `quorate up`. The aim was wrong
answers, leaks, crashes on bad input, and memory, disk or processes without a bound. [The other audit](audit-storage.md) covers the store and the protocol.

## What was read

All of `api/handlers`, `git/{browse,fetch}`, `auth`, `feed`, `reads` and `gateway/{refs,fetch,advertise}`; the gateway's stale reads, leases, transfers and
API writes; the router's pushes, probes and reads; and control's reopening. Not read: the router's choice of a coordinator, `git/{graph,diff}`, control's placement, and the transports.

By use: over 150 requests with odd paths, names, cursors, attributes, object formats and sizes, and a forge's users against a small stand-in for the forge.
Stale reads and failover were read, and left to their own tests. The largest history that was browsed was this project's.

## What was found

Each test failed before its fix, except those of the reopening and of `verify`, which call functions that the fixes changed or added.

| Fault | Kind | Test |
|---|---|---|
| `POST commits` opened any number of folders. Moves could nest them without limit, and finding the empty ones took quadratic time outside the budget of a small read. A request of 80 KB got "no quorum" after 3 s; the body may be 400 times as large | A writer could take each replica's memory or stack in turn | `ACommitOpensABoundedNumberOfFolders` |
| Turning the cluster's post-receive webhook off between two calls dereferenced nil | The gateway crashed | `TheClustersWebhookIsTurnedOffWhileItIsBeingCalled` |
| One call of that webhook that kept failing held up every repository | A stop | `ACallThatKeepsFailingHoldsUpOnlyItsRepository` |
| `reopen` chose the heir of a group with no survivor from whatever the nodes had listed within 3 s. A node that was slow or down counted as empty | The group could reopen empty beside a copy | `AGroupWithNoSurvivorIsNotGivenAwayWhileACopyIsUnlisted` |
| `GET repos` with a token of several globs listed only the first, and `backup` and `verify` use that listing | Repositories left out without a word | `AListingIsNeverOfOnlySomeOfATokensGlobs` |
| The token of a pre-receive webhook got 403 during a restore, which blocks its repository | A scanner could not read what it was asked about | `APreReceiveWebhookReadsAPushToARepositoryThatIsBlockedForItsRestore` |
| A line of `.gitattributes` at which Git dies made an archive answer "no quorum". Another had a dry run, which needs only read scope, write 1.5 GB of conflict markers | A wrong reason; memory | `ContentsThatStopGitAreNotBlamedOnTheQuorum` |
| A large request that was refused before its body was read ended in a reset, for a client that sends before it reads | A refusal looked like an unknown outcome | `ALargeRequestThatIsRefusedUnreadStillGetsItsAnswer` |
| A gateway kept a clone's pack for 30 s after `erase` had ended | A secret outlived `erase` | `EraseOutlastsThePackThatAGatewayKeeps` |
| One entry from a clock far ahead kept all later history. So did one change in a node's log for the feed | Disk | `AnEntryFromTheFutureHoldsUpNoTrim` |
| A failed fork and a later plain repository could share a storage id | A leak of the parent's objects | `AForkAndAPlainRepositoryNeverShareAStorageID` |
| `verify` called a replica damaged if a repack replaced its packs meanwhile. A test of the store had failed for the same reason under the race detector | A false alarm | `AVerificationThatARepackOvertakesStartsAgain` |
| A commit to the branch `HEAD` made `refs/heads/HEAD` | A wrong answer | `HEADIsNoNameForANewBranch` |

## The choices

| Problem | Chosen | Passed over |
|---|---|---|
| A failing call | The repository is left behind with two positions, which the checkpoint holds, and catches up from its own history. At 256 such repositories the webhook is taken to be down, and the feed waits | Queuing its events in memory has no bound. Holding the checkpoint back would have a takeover repeat days of events for everybody |
| The gateway's packs | A pack goes 2 s after its last reader, and `erase` waits that long. Equal clones that are further apart take it from the node's cache again. That cost was not measured | Waiting 30 s in `erase` slows every erasure. Telling the gateways needs a list of them, and fails when one is cut off |
| The entry from the future | It goes with the first old entry that follows it. One that is less than `history` ahead delays trimming by as much as it is ahead | Trimming up to the last old entry would let a clock that is behind destroy recent history |
| The storage id | Forks get odd generations, and other repositories even ones | Dropping the links when the plain repository is published. A repair would have skipped the objects that those links held |
| Git's failures | 422 once Git has died on two replicas, unless it said that its machine lacks something | Checking attributes beforehand would have to copy Git's rules |

## What was dropped

| Suspicion | Why it does not hold |
|---|---|
| A fetch reaches hidden or a parent's history by naming it as shallow, as a have or in `deepen-not` | Shallow commits and haves are tested like wants, and hidden names resolve to nothing |
| A shared pack serves what the second reader may not see | Its key is of the request after that reader's own round, and includes the time of the last prune |
| A cursor or `If-None-Match` skips the test of reach | Both go through the same resolving. Tried with a hidden commit: 404 |
| A forge's yes to reading covers a merge, a fork or another repository | The merge asks again for write, and the other two get 403. An answer of `*` fails closed |
| A token's prefixes do not bind `POST commits` or `merge` | They are checked before anything is computed, and again at the submission |
| A piggybacked read gives one caller another's answer | The two reads must be equal, the right to see hidden references included |
| `.git`, `git~1` or a linked `.gitmodules` gets in through `POST commits` | The replicas check the pack as they would any push's |
| The `status` scope lists repositories or makes tokens | Both get 403 |

## What was left

- A keyed request that got 400, 404 or 422, or a merge that was up to date, is judged afresh when it is sent again. Nothing was written the first time. The docs promised the first answer, and now say this.
- A gateway whose clock is more than a day past a revoked token's expiry drops that revocation when it next revokes another. The token then works again at the other gateways until it expires. Since fixed: revocations are kept for good (`TestAClockThatIsAheadEndsNoRevocation`).
- A listing of all references that arrives late can put a gateway's cached view back for one read. Only the opening of protocol 2, which names no reference, could show it, for at most the 500 ms of the lease. Since fixed: such a view has no lease (`TestAViewThatALateListingPutBackIsNotRecent`).
- `HEAD` requests get 405, and unknown query parameters are ignored.
- `GIT_ALLOC_LIMIT` bounds each of Git's allocations, and not their sum.
