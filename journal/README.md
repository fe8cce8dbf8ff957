# Journal

These pages record how Quorate came to be as it is: its bugs, and its design decisions with the options that lost. Each is true of its time, and [the manual](../README.md#documentation) describes the present.

## Bugs

Each file says who found the bug, how it showed, what caused it, how it was fixed and which test shows it.

### Open

[Known issues](../README.md#known-issues) says what to do meanwhile.

- [A clone of over 650,000 objects cannot be made without Git](bug-large-clone-needs-git.md)
- [A cursor of the cluster's feed can get 410 before it is older than history](bug-feed-cursor-expires-early.md)
- [A few characters of old encodings are converted differently from Git](bug-encodings-differ-from-git.md)
- [A fork's writer can confirm a guess at a hidden file](bug-fork-confirms-a-guess.md)
- [A landing from far behind holds up its branch](bug-far-landing-holds-its-branch.md)
- [A long storm of landings outruns the fetches, and slows to under half](bug-landing-storm-outruns-fetches.md)
- [A member of control that is stuck counts as up](bug-stuck-control-looks-healthy.md)
- [A refusal takes longer for a deleted object than for an unknown one](bug-refusal-is-slower-for-stored.md)
- [A restore into a new cluster brings back SSH keys that were removed after the backup](bug-restore-brings-back-removed-key.md)
- [A stopping gateway does not wait for a client that is busy](bug-stop-cuts-conversations.md)
- [After `control restore`, an empty node confirms a revoked token](bug-empty-node-revives-token.md)
- [After a joint crash, two live nodes of three refuse](bug-joint-crash-waits.md)
- [After a prune, a landing that is sent again is refused for the quota that it filled](bug-resent-landing-over-quota-after-prune.md)
- [An export of a replica that is behind exits 0](bug-export-behind.md)
- [An overload changes coordinators with no fault](bug-overload-changes-coordinators.md)
- [Behind Caddy, the first write that is given to a dead gateway gets 502](bug-caddy-first-post-to-dead-gateway.md)
- [Caddy and Traefik send a write twice if it has an Idempotency-Key and no body](bug-caddy-repeats-keyed-delete.md)
- [Damage just after a large pack's check fails fetches for a while](bug-checked-pack-is-trusted.md)
- [Deleted data stays readable for a while](bug-deleted-data-stays-readable.md)
- [In an overload, one paused node of three gave `no quorum`](bug-stress-k40-pause-in-overload.md)
- [Past capacity, requests timed out and were not told `busy`](bug-overload-ends-in-timeouts.md)
- [Positions fall after a restore, a reopening and a second restore within 13 days](bug-positions-fall-after-restore-and-reopening.md)
- [Positions fall at a second failover](bug-positions-fall-at-second-failover.md)
- [Positions fall when a reopening's survivor missed a failback](bug-positions-fall-after-missed-failback.md)
- [Stock Git's memory is outside the node's budget](bug-git-outside-the-budget.md)
- [The check of a huge push can still pause a node with its disk](bug-huge-check-pauses-with-disk.md)
- [The refusal of a push's copy hides that the push applied](bug-refused-copy-of-applied-push.md)

### Fixed

- [257 repositories with failing calls stopped the cluster's webhook for all](bug-failing-calls-stop-cluster-webhook.md)
- [A backup exited 1 when a repository was deleted just before its fetch](bug-backup-fails-beside-delete.md)
- [A backup stayed with a gateway that was stopping](bug-backup-sticks-to-stopping-gateway.md)
- [A clone in progress kept a secret through an erase](bug-secret-outlives-erase.md)
- [A clone under way was sent a tag after its erasure](bug-erase-misses-included-tag.md)
- [A cluster's token was shown to the forge](bug-rights-forge-is-shown-token.md)
- [A commit that an earlier release forced off before landing was on could land again](bug-forced-off-under-a-release.md)
- [A commit that lost to a forced update got 404](bug-forge-lost-race-is-404.md)
- [A commit that was left out for its twin came back by a merge, and undid a revert](bug-left-out-twin-returns.md)
- [A commit was served just after it was hidden](bug-rights-lease-serves-just-hidden.md)
- [A commit with an old date let a landing with a merge undo a revert](bug-old-date-undoes-revert.md)
- [A crash in a repository's first copy could leave a pack that nothing deleted](bug-first-copy-leaves-stray-pack.md)
- [A damaged learner confirmed a damaged member's references](bug-learner-confirms-references.md)
- [A damaged pack gave a wrong size](bug-storage-k9-unchecked-kind.md)
- [A damaged replica that was one push behind was never repaired](bug-storage-damaged-and-behind-never-repaired.md)
- [A drain did not end if a node had lost only its link to control](bug-core-home-cut-from-control.md)
- [A failback forgets which commits landings left out](bug-failback-forgets-skips.md)
- [A forge that hung stopped all TLS handshakes from one address](bug-review-forge-holds-handshakes.md)
- [A fork of a parent with a damaged index never got its third copy](bug-storage-fork-of-damaged-parent-stays-stale.md)
- [A fork of very many references stopped its nodes](bug-forge-big-fork-livelock.md)
- [A fork's fork was repaired with the same damaged file](bug-storage-repair-links-damage-again.md)
- [A full quota in etcd stopped every change in control for good](bug-etcd-quota.md)
- [A gateway kept an outdated list of older commits, and a valid push was refused on every try](bug-clients-stale-haves.md)
- [A gateway that was cut off honoured revoked tokens](bug-cut-off-gateway-honours-revoked.md)
- [A gateway went on listing pushes that the cluster had lost](bug-gateway-lists-lost-pushes.md)
- [A gateway with an old map gave a wrong list of repositories](bug-core-listing-old-map.md)
- [A graceful stop cut off the end of an SSH clone on a slow link](bug-stop-cuts-ssh-clone.md)
- [A hidden default branch was named to readers](bug-rights-hidden-default-branch-named.md)
- [A hung disk under XFS hung the clones that its node had taken up](bug-core2-hung-disk-hangs-clones.md)
- [A landing brought back a forced-off secret after a restore, in a fork, or once landing was turned on](bug-user-restore-forgets-forced-off.md)
- [A landing that had been skipped, and was sent again, undid a revert](bug-clients-skipped-landing-returns.md)
- [A landing that was left out got a later landing's answer when it was sent again](bug-skip-answer-overwritten.md)
- [A landing that was sent again was refused for the quota that it had filled](bug-resent-landing-over-quota.md)
- [A machine that was put back took control's memory with it](bug-core-machine-put-back.md)
- [A machine's reboot beside two dead nodes stopped repositories with a live majority](bug-reboot-beside-two-dead.md)
- [A malformed request used up its key](bug-forge-malformed-uses-key.md)
- [A move to a disk that was too small was retried without end](bug-move-retries-small-disk.md)
- [A node coordinated a group in which its disk did not vote](bug-node-leads-from-another-disk.md)
- [A node wrote in a folder of a newer format before it refused it](bug-repair3-map-copy-in-newer-folder.md)
- [A panic in a router's event could leave other requests waiting for ever](bug-panic-in-an-event.md)
- [A purge that was refused could have given up a push's objects](bug-failed-purge-gives-up-objects.md)
- [A push just before a forced restore left the repository blocked](bug-forced-restore-beside-push-stays-blocked.md)
- [A push that a wrong `nodes trust` lost was not kept, once the trusted nodes had left its group](bug-overruled-push-dropped-after-move.md)
- [A push that applied was told stale info](bug-applied-push-told-stale.md)
- [A push that began before a reopening could be submitted twice](bug-push-across-a-reopening-runs-twice.md)
- [A push under refs/quorate/slices/ is left out of the repository's feed](bug-slice-name-evades-feed.md)
- [A push waited for minutes behind a far landing, to be told `busy`](bug-push-waits-out-a-long-run.md)
- [A reader could learn of deleted commits through its haves](bug-haves-of-deleted-commits.md)
- [A reader of the cluster's feed kept undone pushes until the repository's next event](bug-feed-silent-about-reopening.md)
- [A relative's purge destroyed a fork's only copy of an overruled push](bug-purge-destroys-overruled-fork.md)
- [A removed node came back after a restore](bug-repair3-removed-node-returns.md)
- [A repair dropped the commits that only the history kept](bug-storage-repair-forgets-history.md)
- [A replica that was overruled could not take a long history](bug-overruled-replica-with-long-history.md)
- [A replica was shown as current before that was on its disk](bug-current-before-durable.md)
- [A repository's first .mailmap could take a day to show](bug-first-mailmap-stays-unseen.md)
- [A repository's waiting tasks kept its reads from starting](bug-review-held-no-quorum.md)
- [A restarted node waited for a disk that `status` did not name](bug-wait-that-status-does-not-name.md)
- [A restarted node waited for ever for a peer whose disk hung](bug-hung-disk-blocks-restart.md)
- [A restore left out a repository whose manifest was lost](bug-user-restore-skips-lost-manifest.md)
- [A restore made an unwatched branch the default, and a secret landed on it](bug-restored-default-branch-unwatched.md)
- [A restore over a purged name renumbered its earlier events](bug-restore-renumbers-events.md)
- [A restore that found equal references did not bring what was forced off](bug-equal-refs-restore-forgets-forced-off.md)
- [A restore that was interrupted just after its create lost stale_reads](bug-resumed-restore-loses-stale-reads.md)
- [A restore to a time missed a push that a reopening had lost](bug-operator-restore-time-after-reopen.md)
- [A restore to a time took the oldest position left, after history was raised](bug-restore-time-after-raising-history.md)
- [A restore to a time took the wrong state](bug-user-restore-to-shown-time.md)
- [A restore to a time was refused in a restored repository](bug-time-restore-refused-after-restore.md)
- [A restore, a delete or turning it off dropped a repository's waiting post-receive events](bug-operator-restore-drops-hook-events.md)
- [A restored repository used its positions again](bug-user-positions-restart-after-restore.md)
- [A restored repository's positions fell](bug-positions-fall-after-restore.md)
- [A rolling restart refused a large push](bug-core2-large-push-two-restarts.md)
- [A second grant to an SSH key removed the first granter](bug-rights-ssh-key-loses-issuer.md)
- [A set-aside disk was deleted although it was ahead of the cluster](bug-expired-disk-was-ahead.md)
- [A signed commit on one that had landed put that one on the branch twice](bug-signed-lands-twice.md)
- [A stalled disk froze a node that was checking a large push](bug-storage-k30-stall-freezes-node.md)
- [A stalled log stopped a gateway](bug-review-stalled-log.md)
- [A step in the manual made the next backup delete the live bundles](bug-operator-old-generation-destroys-states.md)
- [A stopping gateway waited for a push, and failed it by refusing its webhook's reads](bug-stop-refuses-inspection.md)
- [A valid request with from was refused beside a prune](bug-forge-from-beside-prune.md)
- [A webhook's token read a blocked repository](bug-rights-inspection-reads-blocked.md)
- [A wrong `nodes trust` lost pushes in silence](bug-core-k4-trust-old-disk.md)
- [About one clone in a hundred through Caddy was cut off](bug-clients2-caddy-cuts-clones.md)
- [Adding a machine undid the edits of cluster.json](bug-init-undoes-own-certificate.md)
- [After a failback, a keyed retry at another gateway is told a wrong position](bug-keyed-retry-old-offset.md)
- [After a failback, a restore to a time gives the state from before the failover](bug-time-during-failover.md)
- [After a failback, a restore to the other cluster's position gives a wrong state](bug-foreign-position-wrong-state.md)
- [After a plain git pull, a landing brought back a reverted commit](bug-clients2-pull-undoes-revert.md)
- [After a restore in slices, sound commits were too old to land](bug-sliced-restore-refuses-landings.md)
- [All replicas stayed stale after one with a longer history was overruled](bug-stale-for-good-after-overruling.md)
- [An empty folder's answer ended the wait for its volume](bug-core-old-disk-late-mount.md)
- [An empty new value deleted the reference](bug-user-api-empty-new-deletes.md)
- [An erasure could pass without asking every node](bug-erase-old-list-of-nodes.md)
- [An import after a restore undid people's pushes](bug-user-import-after-restore.md)
- [An import by an earlier release shows what its source hid, and could not be mended once people had pushed](bug-earlier-imports-show-hidden.md)
- [An import chooses badly among a linked repository's names](bug-import-picks-wrong-name.md)
- [An import left out the repositories behind a link](bug-user-import-skips-linked-folder.md)
- [An import made two repositories of one that had a second name](bug-import-alias-link.md)
- [An undelete forgot idempotency keys](bug-undelete-forgets-keys.md)
- [Behind Caddy or Traefik, a gateway's death failed half of the requests that were sent after it](bug-proxies-fail-after-gateway-dies.md)
- [Behind Caddy, a write that may have applied got 503](bug-caddy-503-for-a-sent-write.md)
- [Behind nginx, a dead gateway machine stalled every push](bug-clients2-nginx-dead-machine.md)
- [Behind nginx, a DELETE that applied was answered 404](bug-clients2-nginx-repeats-delete.md)
- [Behind nginx, a gateway that was stopping never drained](bug-nginx-stop-never-drains.md)
- [Behind nginx, API requests failed while one gateway was down or stopping](bug-nginx-fails-api-requests.md)
- [CI left tests out, and passed when it skipped a check](bug-ci-could-not-fail.md)
- [Commands failed at random while one gateway stopped](bug-commands-fail-on-stopping-gateway.md)
- [Contents that Git could not afford made a repository unclonable](bug-contents-make-a-repository-unclonable.md)
- [Control forgot a disk that was still a member](bug-core-real-volume-forgotten.md)
- [Control panicked after one of its machines was put back](bug-put-back-panics-control.md)
- [`control restore` made a revoked token work again](bug-restore-revives-revoked-token.md)
- [Copying an unpublished fork marked the sound source as damaged](bug-storage-fork-copy-false-damage.md)
- [Damage that a snapshot met was ignored](bug-storage-damage-met-by-snapshot-is-ignored.md)
- [Damage to the bundles of earlier states was never reported](bug-operator-kept-bundles-unchecked.md)
- [Deleted and purged names slowed the scrub for good](bug-storage-scrub-slowed-by-purged-names.md)
- [`drain` and `remove` retired a node that kept the only copy of a push](bug-drain-remove-ignore-leftovers.md)
- [During a forced restore, any admin's update passed every rule](bug-operator-restore-lifts-rules.md)
- [Erase exited 0 for a folder that it had not searched](bug-user-erase-searches-no-backup.md)
- [`export` failed on a read-only disk, and tidied a writable one](bug-storage-export-needs-writable-disk.md)
- [Fetches from a damaged pack of over 256 MB failed unnoticed](bug-storage-k9-large-pack-fetch.md)
- [Going from five replicas to three could keep a dead member](bug-shrink-keeps-dead-member.md)
- [HAProxy and Caddy served no stale read in an outage](bug-clients2-proxy-blocks-stale-reads.md)
- [No import could follow a source whose HEAD names a branch that it has deleted](bug-user-reimport-after-head-renamed.md)
- [Once a skip was forgotten, a merge brought the reverted change back](bug-forgotten-skip-returns.md)
- [One dead HTTP/2 connection to a webhook failed every call](bug-webhook-dead-connection.md)
- [One flipped bit in a manifest restored an empty repository](bug-operator-manifest-bit-restores-empty.md)
- [One node's fast clock, and a later refill, made a keyed write apply twice](bug-fast-clock-refill-forgets-keys.md)
- [One repository's rebased branches stalled the cluster's feed for all](bug-forge-feed-stalled-by-rebases.md)
- [One repository's slow reads took every place for reads on a node](bug-review-held-neighbours.md)
- [One slow clock made every replica drop a new event, and the commit that it forced away](bug-slow-clock-ends-history.md)
- [One very large push took a small node's peers down, and stopped other repositories](bug-largest-push-takes-peers-down.md)
- [One wrong clock in control let a machine that was put back lose a push](bug-clock-revives-absence.md)
- [Positions fall when a backup of another cluster is restored over a repository](bug-positions-fall-after-failback.md)
- [Protocol 2 opened with an object format that the repository no longer had](bug-stress-clone-told-old-format.md)
- [Pushes could use up a disk's inodes](bug-core2-no-inodes.md)
- [Removing a node ended the wait for it](bug-core-remove-ends-the-wait.md)
- [`renew` brought back the folders of retired processes](bug-renew-revives-retired.md)
- [Restoring an old snapshot of control deleted repositories](bug-operator-old-snapshot-destroys.md)
- [--shallow-exclude sent excluded commits when dates were equal](bug-clients-shallow-exclude-equal-dates.md)
- [Slices showed hidden history to every reader](bug-user-import-slices-show-hidden.md)
- [SSH could not reach a forge's name with a space](bug-user-ssh-name-with-space.md)
- [Status called a large fleet healthy from a sample](bug-status-sample.md)
- [The API answered HEAD with 405](bug-api-refuses-head.md)
- [The cluster's feed skipped pushes after a reopening](bug-forge-feed-skips-after-reopen.md)
- [The cluster's post-receive webhook lost events without a call that said so](bug-cluster-webhook-loses-events.md)
- [The events of a restore's slices named hidden commits](bug-restore-slices-show-hidden.md)
- [The folder beneath a mount point was filled, and then hidden](bug-core-k3-late-volumes.md)
- [The history checker passed "not found" for an acknowledged commit](bug-checker-passes-not-found.md)
- [The refusal of a forced-off commit advised a command that brought it back](bug-clients2-advice-returns-secret.md)
- [The scrub deleted replaced packs that a reader still held](bug-scrub-sweeps-held-packs.md)
- [The status page and `quorate status` said untrue things](bug-status-wrong-statements.md)
- [The supplied nginx sent a write to control twice](bug-nginx-repeats-control-write.md)
- [The test of allocations measured its own noise](bug-cost-test-measured-noise.md)
- [The undo of a restore did not bring back a push that raced with it](bug-operator-undo-position-misses-push.md)
- [Three sound members of five refused pushes](bug-three-of-five-refuse.md)
- [Three valid options of a clone were refused](bug-clients-refused-clone-options.md)
- [Two backups to one folder could destroy each other's work](bug-backups-without-a-lock.md)
- [Two forks that named each other as parent stalled a refill](bug-stress-fork-cycle-stalls-repair.md)
- [Two pages differed on when a new webhook holds](bug-push-escapes-new-cluster-webhook.md)
- [Two stale replicas of five were given a group after a restore](bug-repair3-two-of-five-recalled.md)
- [Two wrong clocks ended an idempotency key early](bug-two-clocks-end-a-key.md)
- [With `push.negotiate`, a valid landing got `missing necessary object`](bug-negotiated-landing-missing-object.md)
- [With control and two of four nodes down, gateways refused everything](bug-half-the-nodes-confirm-no-rights.md)
- [With its last megabyte gone, a node settled no entry and took no purge](bug-last-megabyte.md)

### Suspected, and not a bug

- [Damage to the only copy of a recorded entry was thought to wedge a repository](bug-only-copy-of-a-recorded-entry.md)
- [Git 2.39 hangs in a large push over HTTP/2](bug-git-hangs-over-http2.md)
- [Three limits that were listed as faults](bug-limits-that-are-no-bugs.md)

### Not reproduced

- [Four failures of older builds that were not seen again](bug-stalls-not-seen-again.md)
- [Known faults that have no record of their own](bug-known-faults-not-reached.md)

## Decisions, audits and measurements

[experiments/](experiments) has the code of options that were measured.

- [A fair queue on the loop, in place of admission](fair-queue.md)
- [A lean path for a small push's objects](lean-objects.md)
- [A purge behind an entry that cannot be run](purge-past-an-entry.md)
- [A suspected replica, and a forked one](suspected-replicas.md)
- [Advertisements](advertisements.md)
- [An audit of the gateway, the API and the read path](audit-gateway.md)
- [An audit of the store and the protocol](audit-storage.md)
- [An erase always ends](erase-always-ends.md)
- [An idle process](idle.md)
- [Attributes, names and memory in the contents API](gits-answers.md)
- [Bulk streams](bulk-streams.md)
- [Carrying messages between processes](transport.md)
- [Changes of rights](changes-of-rights.md)
- [Checking the objects of a push](object-checks.md)
- [Content that stock Git cannot read, or cannot afford](stored-content.md)
- [Failed fsyncs, damaged packs and full disks](damage-and-space.md)
- [Fault runs](fault-runs.md)
- [Folding into thin packs, or into whole ones](thin-folds.md)
- [Forks](forks.md)
- [How the log writes](log.md)
- [How the protocol's code runs](events.md)
- [Inspecting and limiting a push](inspecting-a-push.md)
- [Knowing which processes run](local-processes.md)
- [Landing](landing.md)
- [Learners in a move, and the operator's choice at a reopening](moves-and-reopening.md)
- [One entry in flight, or a pipeline](entries-in-flight.md)
- [One feed for the whole cluster](cluster-feed.md)
- [One loop, or elastic threads](one-loop.md)
- [One path for large reads](reads.md)
- [Placement, and what control stores](placement.md)
- [Post-receive webhooks, import and backup](webhooks-and-backup.md)
- [Quotas](quotas.md)
- [Reading and writing contents without a second copy](read-api.md)
- [Reading packs by system calls, or mapping them](read-packs.md)
- [Reading packs: go-git or a lean reader](pack-reader.md)
- [Reading the code against Git's](audit-git.md)
- [Real Git against a cluster](real-git.md)
- [Recovery after a restart](recovery-after-a-restart.md)
- [References in memory, or read from Pebble](references-in-pebble.md)
- [Rejoining a storm](rejoining-a-storm.md)
- [Rounds on the main job](speed.md)
- [Scheduling long work](long-work.md)
- [Sharing a gateway and a node](admission.md)
- [Slow nodes](slow-nodes.md)
- [The code against Pebble, etcd and gRPC](audit-libraries.md)
- [The feed at a fleet's scale](feed-at-scale.md)
- [The first version's published figures](first-figures.md)
- [The fleet as first measured](fleet-first-figures.md)
- [The gateway on the loop](gateway-on-the-loop.md)
- [The simulator](simulator.md)
- [The steady state](steady-state.md)
- [Undoing and auditing](undoing-and-auditing.md)
- [Voting and recording in one round](one-round.md)
- [Voting before the lock](pre-lock-voting.md)
- [What `status` asks](status.md)
- [What a busy process lost its time to](lean-requests.md)
- [What a reader may see of deleted commits](deleted-commits.md)
- [What an idle fleet costs control](idle-control.md)
- [What gave at fleet size](fleet.md)
- [What the fixes cost a push](cost-of-the-fixes.md)
- [What the store does for a small push, around its check](lean-store.md)
- [Where recent objects live](recent-objects.md)
- [Which disk is believed](which-disk-is-believed.md)
