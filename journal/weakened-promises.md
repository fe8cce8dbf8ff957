# Promises that the manual had weakened, and its contradictions

A review compared the manual of `5331d214` with that of `29f95cc`. It listed 21 promises that were weaker or gone (W), and 17 contradictions (Y).
A promise that still holds goes back into the manual. One that does not is a bug, unless it cannot hold or users gained by the change. A contradiction is settled by what the programs do.
"By reading" means that no test was run for it.

## Promises

| The earlier promise | Verdict, and what the programs do | Test | The manual now |
|---|---|---|---|
| A zone's return fails no request | A bug, [fixed](bugs/overload-returning-zone-waits-beside-silent-node.md). None failed at 60 and 120 nodes under a light load. It was not run again at the fleet's size | None, as nodes no longer wait for a turn | Keeps the fleet's figures as they were measured |
| An overload fails no quiet repository's request | A bug. An overload now [ends by itself](bugs/overload-outlasts-its-load.md). **[One case is open](bugs/overload-wide-flood-hides-quiet-commands.md)** | `TestAnOverloadEndsUnderAnyLoad…`, `TestQuietCommandsPass…` | A known issue |
| The headline figures, at 3,500 pushes a second and for any size | [Measured again](cost-of-level-11.md#against-the-headline-figures-of-29f95cc). A failover's slowest push of any size holds. The p99 at 3,500 a second holds on a calm host, and neither build keeps it on a busy one | The rows `peak`, `kill` and `silent` | Has both again, with the worst run |
| A queue never causes a failover, and is never called `no quorum` | The second half stands. The first cannot hold, as a node that gets no core looks paused | By reading | Promises it of a backlog that a majority shares |
| A stall makes no backlog and holds nothing back, long work finishes, and a quiet repository passes any storm | The first and the third hold. A stall holds others back for 20 ms and four backlogs. The last is the overload's open case | Those of `base/jobs` and `base/admission` | The two that hold are back in scheduling.md |
| A log line for each request; a starved gateway is ready | Users gained. Refusals far outnumber the work that is served, and are still counted. A load balancer avoids a starved gateway | By reading | Unchanged |
| Six known issues, which became limits: `export` exits 0 without the last pushes | A bug, [fixed](bugs/export-behind.md). It exits 3 | `TestExportOfAReplicaThatIsBehindFailsWithNoCluster` | Says so |
| A clone does not catch up with a busy branch | Its causes are [fixed](bugs/landing-storm-outruns-fetches.md). Git keeps nothing of a fetch that it gives up | `TestACloneThatMissedAFetchCatchesUp…` | A limit |
| Deleted commits stay readable | [No fix is possible](bugs/deleted-data-stays-readable.md) while fetches under way succeed. A prune ends it | `TestAPruneEndsAReadersGrace…` | A limit |
| A writer can confirm a guess at a hidden file | [Three fixes failed or were undone](bugs/fork-confirms-a-guess.md). It follows from storing an object once | `TestOnlyAForksWriterCanConfirmAGuess…` | A limit |
| Removed keys return with a restore | [No fix is possible](bugs/restore-brings-back-removed-key.md) for a removal after the last backup | `TestANewClusterIsWarnedOfLaterRemovals…` | A limit |
| A library's push that applied is told `no quorum` | [Fixed](bugs/refused-copy-from-library.md) for Git and JGit. Another client's copy cannot be told from a first send | `TestALibrarysCopyOfAPushThatApplied…` | A limit |
| The word of `nodes trust` holds for one wait only | Holds, unless control and the gateways are put back with the disk. Then it [cannot](notes-of-absence.md#what-cannot-be-had), and the push is [kept aside](bugs/push-after-a-word-is-not-kept-aside.md) | `TestAWordForADiskDoesNotEndItsNextWait`, `TestAPushIsKeptAsideIf…` | Back in operations.md, with that limit |
| New limits with no earlier text | A position that may name two pushes is [no longer taken as a cursor](bugs/handover-repeats-a-position.md). The stalled seeds were [a bug](bugs/trusted-disks-refuse-beside-a-full-one.md) and [a fault of the model](bugs/trusted-disks-wait-for-an-emptied-one.md). With both fixed, 500,000 seeds of each mode passed. For members that fail together, see the contradiction on waits below. **[A lost state folder is open](bugs/lost-state-folder-forgets-an-absence.md).** After half of the nodes are removed, a revocation cannot hold on their side: a gateway there sees only an outage of control, in which it must serve. In one run with three drained nodes of six, it took the token until the others answered. Without the drain the removal was refused. Swapped folders [cannot serve](bugs/core-folders-swapped.md) without losing a push | `TestALostStateFolder…` | Limits and known issues |
| Only a push on another connection may be a second send | It cannot hold, as [JGit's copy has no mark](bugs/refused-copy-from-library.md) | `TestAWebhookThatDeclinesALibrarysCopy…` | Unchanged |
| A fork's backup has its whole history, and each bundle lists every reference | [Users gained](backups-in-buckets.md): a family is saved once, and a followed push takes 105 bytes of references in place of 1.2 MB. A fork is still restored without its parent | `TestABackupInAFolder/forks` | Says that too, and to copy a family's folders together |
| `repo restore` obeys the quota | It never held: by reading, `29f95cc` has the same exemption. Users gain, as a full quota cannot stop an admin from undoing a push | `TestRestoreToAPointInTime/over-quota` | Says that no quota stops it |
| If the backup lacks a name, nothing is restored | Holds | `TestBackupAndRestore/names-are-exact` | Back in backup.md |
| No push escapes a restored webhook | Holds. The cluster's are set before any repository appears | `TestANewClusterGetsTheOldOnesKeys…` | Back in backup.md |
| A set-aside copy stays for `history` | [Users gained](bugs/aside-copy-blocks-repair.md): it blocked the repair of a full disk | In that record | Says again that another replica must first pass a full check |
| Stock Git is outside the memory budget | [Users gained](bugs/git-outside-the-budget.md): the budget now covers it | In that record | Names the client's real error, `busy` or 422 |
| Only a silent client gets 408 | [Users gained](deadlines.md): one that trickled held memory for ever | By reading | Unchanged |
| A change of rights needs only control | [Users gained](bugs/revocation-on-too-few-nodes.md): an acknowledged revocation could be lost | `TestARevocationThatMostNodesMissed…` | Says that it needs a majority of the nodes too |
| No page gets 404 midway | It cannot hold, as what is forced away must get 404. No page repeats or skips | By reading | Unchanged |
| An unknown id is refused at once | Users gained: the time told a hidden object from an absent one | By reading | Unchanged |
| An old cursor gets 410 | [Users gained](promises-of-regions-and-feeds.md) by the `gap` | `TestLostEventsAreAnnounced` | Unchanged |
| A node rests only with nothing new to say, and not while a group moves | It does not rest while one of its own groups moves. Otherwise users gained: reports of pushes [loaded control](fleet-cost.md), and unpaced moves [failed pushes](giving-way.md) | `TestNoNodeRestsWhileOneOfItsGroupsMoves`, `TestANodeRestsOnlyWhileItHasNoNews` | The part that holds is back in placement.md |
| A new cluster is placed by itself | [Users gained](bugs/all-volumes-late-with-read-only-settings.md): late volumes could found a second, empty cluster | `TestOnlyControlFoundMakesAMap`, `TestVolumesThatAreAllLateFoundNoNewCluster` | Has the step `control found`, and why |
| A new feature's limit: fence the old primary by hand | [It cannot be avoided](promises-of-regions-and-feeds.md) while that reaches no other region | `TestAPrimaryThatWasPausedAcrossAPromotion…` | Says when |
| A doubling refuses some requests | A bug, fixed for [pushes and reads](bugs/core-k18-doubling-refuses-requests.md), and for [listings](bugs/record5-doubling-refuses-listings-and-inspections.md). Also for [a clone or a large push that is under way](bugs/doubling-fails-transfers.md) | `TestRequestsWaitOutADoubling`, `TestListingsAndTheFeedWaitOutADoubling`, `TestACloneAndALargePushUnderWay…` | Says that requests wait, but for a clone that does not fit the spool |
| Import, backup and restore survive a failover | Holds, for the loss of the coordinator and of a gateway's address together | `TestTransfersSurviveAFailover` | Back in backup.md |
| An import from a URL downloads only what is new | Holds | `TestImport/takes_only_what_is_new`, `takes_only_what_was_rewritten` | Back in backup.md |
| Two runs with no lock cannot harm each other's work | Holds. It was not tried on NFS | `TestAnOvertakenClaimOfAFolderRemovesNothing` | Back in backup.md |
| If its new member fails, a move is abandoned | Holds | `TestAMoveIsAbandonedWhenItsNewMemberFails` | Back in placement.md |
| A purge ends whatever the repository holds | Holds | `TestEveryEraseEndsThoughGitHangs…` | Back |
| A hidden object gets the answer of an absent one | Holds, but for the guess | `TestNoAnswerConfirmsAGuessAtWhatIsHidden` | Back |
| A replaced file stays until its replacement is durable | Holds | `TestReplacedFilesStayUntilThatIsDurable` | Back |
| A long push shows its progress, with a keep-alive every 2 s | Holds for Git's clients. The 2 s are by reading | `TestAWaitingPusherHearsFromTheGateway…` | Back |
| A loser is shown the command to land, and a landing does not depend on Git's version | Holds. The second is by reading: landing runs no Git | Those of pushes in `gateway/server` | Back in git.md and landing.md |

## Contradictions

| The doubt | What the programs do | Test | The manual now |
|---|---|---|---|
| Is a push without a quorum refused, or unknown? | One that arrives without a quorum is refused. One in flight, or a possible second send, may be unknown | `TestPushWithoutQuorumIsRefusedAndNeverAppears` | Promise 5 and rule 11 say so |
| Can a refused push apply? | Only if a majority of its disks is lost, and the operator chooses it from the list that `control reopen` shows | Those in `planner/unsettled_test.go` | The table of answers has that exception |
| Does every replica vote before a branch changes? | A majority's equal votes decide. The third replica may run the push later, and is repaired if it differs | `TestAlteredReplicaIsOutvoted…` | protocol.md was right, and the README's introduction too strong |
| Do only current replicas serve reads? | Yes, unless both the repository and the request allow a stale read | `TestStaleReadsNeedTheRepositoryAndTheRequestToAllowThem` | Promise 4 says so |
| Does one repository's load slow another's pushes? | On a full machine it does. It should not fail them: see the overload's promise above | As there | scheduling.md says so |
| Do quotas apply to an import? | No | By reading | moving.md names only rules and webhooks |
| Does anything but the operator delete a set-aside copy with lost pushes? | No | Those in `store/overruled_test.go` | storage.md has that exception too |
| What is the exception to "rights only grow"? | A backup knows only the removals of its time | As for the known issues that became limits | security.md links to that limit |
| Do idempotency keys outlive an undelete? | [Yes](promises-of-regions-and-feeds.md). Only a purge ends them | `TestAKeyOutlivesAnUndeleteButNotAPurge` | backup.md is corrected |
| Is a position ever used again? | One may be, [at a handover](bugs/handover-repeats-a-position.md). A cursor there now gets 410 | `TestACursorThatAHandoverMayHaveGiven…` | events.md has that exception |
| What does the scope `status` allow? | Also `ok-to-stop`, the progress of drains and the keys that sign commits | By reading | security.md lists them |
| Within what time must two members fail for a restart to wait? | About half a second, and 150 ms more for each other member that failed with the first | `TestRestartsWaitOnlyWhenTheyMust`; the 150 ms by reading | The limit in guarantees.md has both |
| When does an overload begin? | As scheduling.md says: a wait of half of `queue_time` is enough | By reading | configuration.md agrees |
| May an upgrade skip releases? | With a full stop, yes. A rolling one takes each in turn | `TestAReleasedClusterOpensWhole`, for every release | operations.md says so |
| Does a planned switch lose nothing? | [No write, key or owed call](promises-of-regions-and-feeds.md). Earlier events stay behind | `TestKeysPositionsAndOwedCallsOutlastAPlannedSwitch` | regions.md says so |
| May a name have an `@`, and is `copy` an event? | [Only an unsent fork's name has one](promises-of-regions-and-feeds.md). A follower's writes show as `copy` | `TestAFormerPrimaryKeepsWhatNeverCrossed…` | Both are in the lists |
| Do commit graphs take 3.4% of the budget, or 6%? | The API's caches take 4%, of which graphs take 3.4%, and landing's histories 2% | By reading | storage.md says so |
| How long does a node take to stop? | Up to a minute, for clones | By reading | The manifest agrees with operations.md |
| How large was the fleet, where are its slow-node figures, and what is the row `failover`? | 1,092 nodes. fleet.md has no such figures | None is needed | performance.md and slow-nodes.md are corrected, and bench.md has the row |
