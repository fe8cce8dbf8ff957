# Journal

These pages record how Quorate came to be as it is: its bugs, and its design decisions with the options that lost. Each is true of its time, and [the manual](../README.md#documentation) describes the present.

## Bugs

Each file says who found the bug, how it showed, what caused it, how it was fixed and which test shows it.

### Open

- [A busy repository's replica catches up so slowly that a second fault can fail pushes](bugs/hot-second-fault-fails-pushes.md)
- [A cached clone that is damaged is served again and again](bugs/disks-damaged-cached-clone-is-served.md)
- [A folder's log names a commit that only respelled an old mode](bugs/clients-respelled-mode-counts-as-change.md)
- [A fork keeps a prune from freeing a full node](bugs/disks-fork-stops-prune-on-full-node.md)
- [A push is refused for room that cached clones take](bugs/known-cached-clones-fill-disks.md)
- [A refill copies the history once for each fork if their parent's name is used again](bugs/core-refill-multiplies-orphaned-forks.md)
- [A refill on few processors is slow, and delays pushes](bugs/zone-empty-restart.md)
- [A repository that is renamed between two pages of a listing can be in neither, or in both](bugs/listing-pages-miss-renamed.md)
- [A tenant's cpu_seconds has a little of the operator's work, and lacks some of its own](bugs/processor-time-is-inexact.md)
- [A write can still apply just after its token's revocation has returned](bugs/late-writes-that-still-apply.md)
- [After the loss of a state folder, a sound majority waits for a dead member](bugs/lost-state-folder-forgets-an-absence.md)
- [An overload can refuse the wrong requests](bugs/floods-refuse-quiet-requests.md)
- [Clients of a closed group are told to try again later](bugs/closed-group-says-try-again.md)
- [Clones and large pushes fail after a firewall has forgotten a gateway's connections](bugs/core-forgotten-connections-stop-clones.md)
- [In three simulated runs of two million, a landing or a refill stalls](bugs/three-runs-of-two-million-stall.md)
- [Missed tags take the room that a prune needs](bugs/disks-missed-tags-take-room-of-prune.md)
- [One old fork makes the other forks of a purged parent each keep a copy](bugs/record-old-fork-multiplies-purged-parent.md)
- [Positions fall if a clock is behind a restore that nothing remembers](bugs/wrong-clock-lets-positions-fall.md)
- [Status forgets the repositories that lost every copy](bugs/status-forgets-lost-repositories.md)
- [The forks of a purged fork each keep a copy of its history](bugs/core-purged-middle-fork-multiplies-history.md)
- [The packs of refused pushes fill the disks](bugs/limits-refused-packs-fill-disks.md)
- [The status page miscounts pushes and fetches](bugs/status-page-miscounts-traffic.md)
- [What was erased from a repository is refused to the next owner of its name](bugs/erased-ids-bind-the-next-owner.md)
- [`backup` exits 0 for a pointer whose file of Git LFS was never uploaded](bugs/backup-passes-pointer-never-uploaded.md)
- [`backup` exits 0 for a wrong cluster that is not empty](bugs/backup-of-wrong-cluster-exits-0.md)
- [`verify` of a fork believes the reachability index of a shared pack](bugs/known-fork-verify-believes-index.md)

### Fixed

- [--follow printed the failures of its daily run once, and then called itself up to date](bugs/tools2-follow-hides-failures-of-its-sweep.md)
- [--shallow-exclude sent excluded commits when dates were equal](bugs/clients-shallow-exclude-equal-dates.md)
- [257 repositories with failing calls stopped the cluster's webhook for all](bugs/failing-calls-stop-cluster-webhook.md)
- [`--follow` gave a follower another LFS store than its primary used](bugs/regions-follower-gets-wrong-lfs-store.md)
- [`/readyz?all` succeeded at a region that refused every push](bugs/rivals-ready-while-refusing-all.md)
- [`/readyz` passed while groups were closed or waited for a node](bugs/readyz-passes-without-a-quorum.md)
- [`backup --quick` and `--follow` listed states that could not be restored](bugs/backup-lists-unchecked-states.md)
- [`control restore` and `nodes trust` undo a reopening's jump](bugs/trust-forgets-reopening.md)
- [`control restore` made a revoked token work again](bugs/restore-revives-revoked-token.md)
- [`control set` failed against a gateway of the release before](bugs/record-control-set-fails-in-upgrade.md)
- [`drain` and `remove` retired a node that kept the only copy of a push](bugs/drain-remove-ignore-leftovers.md)
- [`erase` and `prune` could not finish in a blocked or read-only repository](bugs/tenants-erase-fails-while-blocked.md)
- [`erase` at a follower of a prefix reported on the primary's replicas](bugs/regions-cache-erase-checks-primary.md)
- [`erase` did not delete the LFS file of a pointer with `ext-` lines](bugs/lfs-erase-leaves-file-of-extended-pointer.md)
- [`Expect: 100-continue` ended a follower's gateway](bugs/review-follower-dies-of-100-continue.md)
- [`export` called the only copy of the latest pushes behind](bugs/export-judged-by-other-history.md)
- [`export` failed on a read-only disk, and tidied a writable one](bugs/storage-export-needs-writable-disk.md)
- [`export` refused a deleted repository whose last pushes were nowhere else](bugs/geo10-removed-primary-cannot-export-deleted.md)
- [`from` sent a merged branch again in full](bugs/clients10-from-resends-merged-branch.md)
- [`from` sent the whole history of a branch that was 256 commits behind](bugs/clients7-from-resends-whole-branch.md)
- [`nodes trust` exits 0 and does nothing for a node that has just started](bugs/trust-before-first-report.md)
- [`nodes trust` exits 0 though clients are still refused](bugs/trust-succeeds-without-a-majority.md)
- [`nodes unpin` lifted the pin of another repository](bugs/unpin-lifts-another-pin.md)
- [`ok-to-stop` allowed a stop that made keyed writes fail](bugs/ok-to-stop-ignores-short-history.md)
- [`promote` said that nothing was lost after a forced promotion](bugs/rivals-promote-says-nothing-was-lost.md)
- [`regions unsent` listed pushes that had crossed, and not those that were lost](bugs/regions5-unsent-lists-wrong-pushes.md)
- [`regions unsent` printed nothing and exited 0 at a region with the only copy of a push](bugs/rivals-removed-region-lists-nothing.md)
- [`renew --authority switch` is refused when it is run again after an interruption](bugs/authority-switch-not-repeatable.md)
- [`renew` brought back the folders of retired processes](bugs/renew-revives-retired.md)
- [`repo erase` exited 0 while a removed node's disk had the secret](bugs/erase-passes-over-removed-node.md)
- [`repo erase` missed a stage at the former primary](bugs/tools2-erase-misses-former-primarys-stage.md)
- [`repo restore --position` took an older state in place of one that had expired](bugs/restore-to-position-skips-expired-state.md)
- [`repo restore` rewinds the branches, and then says that nothing was restored](bugs/rollback-applied-told-nothing-restored.md)
- [`restore --force` deletes a repository with a push that no backup has](bugs/restore-deletes-past-a-push.md)
- [`status` forgot the unsent forks when control was rebuilt](bugs/rivals-status-forgets-unsent-forks.md)
- [`verify` called a sound replica with a gap `damaged`](bugs/verify-calls-a-gap-damaged.md)
- [`verify` called sound replicas on full disks damaged](bugs/storage-verify-calls-full-disk-damaged.md)
- [`verify` failed for good at a sound follower of a prefix](bugs/regions-cache-verify-fails-on-alias.md)
- [A backup and a follower called themselves up to date beside a group that was down](bugs/operator-follow-current-beside-outage.md)
- [A backup destroyed the only copy of a push that a forced switch had lost](bugs/push-during-save-lost-in-switch.md)
- [A backup exited 1 when a repository was deleted just before its fetch](bugs/backup-fails-beside-delete.md)
- [A backup forgot a deleted repository whose folder was lost with the catalog](bugs/backup-lost-catalog-hides-lost-folder.md)
- [A backup from before a swap of names could not be restored](bugs/operator-restore-refused-after-swap.md)
- [A backup kept a pack that lacked an object, and called it sound](bugs/packs-backup-keeps-wrong-object.md)
- [A backup let the pushes expire that a forced switch had lost](bugs/tools2-backup-forgets-pushes-of-lost-primary.md)
- [A backup of a prefix went on saving a repository after its transfer](bugs/operator-prefix-backup-follows-transfer.md)
- [A backup of the other cluster erased a key's removal from the folder](bugs/backup-forgets-key-removal.md)
- [A backup stayed with a gateway that was stopping](bugs/backup-sticks-to-stopping-gateway.md)
- [A backup that was reported saved could not be restored with Git 2.39](bugs/packs-saved-backup-cannot-be-restored.md)
- [A backup that was taken during a sliced import fails its first restore](bugs/restore-of-backup-with-slices.md)
- [A backup through a follower kept the primary's purged unsent fork as live](bugs/geo10-backup-at-follower-keeps-purged-unsent-fork.md)
- [A backup through a follower left out what the follower did not list](bugs/tools2-backup-at-follower-misses-repositories.md)
- [A backup whose references had very long names could not be restored](bugs/restore-fails-on-long-names.md)
- [A backup without lent.json deleted a purged fork's base](bugs/operator-paused-run-loses-fork.md)
- [A batch offered a file that the store had lost](bugs/clients-lfs-batch-vouches-for-lost-file.md)
- [A bundle whose chains of deltas pass `max_delta_depth` cannot be restored](bugs/restore-over-max-delta-depth.md)
- [A clone in progress kept a secret through an erase](bugs/secret-outlives-erase.md)
- [A clone of over 650,000 objects could not be made without Git](bugs/large-clone-needs-git.md)
- [A clone over SSH got its whole pack and then failed](bugs/ssh-clone-fails-after-its-pack.md)
- [A clone under way was sent a tag after its erasure](bugs/erase-misses-included-tag.md)
- [A clone with `--shallow-since` held every commit, outside the budget](bugs/fetch2-shallow-since-holds-history.md)
- [A clone with `tree:0` got more objects than from stock Git](bugs/tree-filter-sends-extra-objects.md)
- [A clone with the cluster's token got the forge's public repository of that name](bugs/clients10-forge-public-name-shadows-token.md)
- [A cluster's token was shown to the forge](bugs/rights-forge-is-shown-token.md)
- [A commit deep in a deleted branch could land again if dates were wrong](bugs/delete-trusts-dates-of-deep-commits.md)
- [A commit that an earlier release forced off before landing was on could land again](bugs/forced-off-under-a-release.md)
- [A commit that lost to a forced update got 404](bugs/forge-lost-race-is-404.md)
- [A commit that was left out came back by fast-forward, once its twin was forced off](bugs/skipped-landing-after-force.md)
- [A commit that was left out came back once a forced push had taken the mark's commit](bugs/forgotten-skip-mark-off-branch.md)
- [A commit that was left out for its twin came back by a merge, and undid a revert](bugs/left-out-twin-returns.md)
- [A commit was served just after it was hidden](bugs/rights-lease-serves-just-hidden.md)
- [A commit with an old date let a landing with a merge undo a revert](bugs/old-date-undoes-revert.md)
- [A control ran on the folder beneath its mount point](bugs/control-beneath-its-mount-point.md)
- [A control that died in its first start never served](bugs/control-cut-short-at-first-start.md)
- [A control that had found its damage copied it to a member that joined](bugs/damaged-control-sends-snapshot.md)
- [A control that returns with its folder from before a rebuild splits control, or stops it](bugs/control-from-before-a-rebuild.md)
- [A control that was put back from an old copy of its folder revived a revoked token](bugs/old-control-folder-revives-token.md)
- [A coordinator that waited after its restart kept the other members from taking over](bugs/waiting-coordinator-keeps-members-loyal.md)
- [A coordinator whose replica had said that it was catching up did not give way](bugs/trusted-disks-refuse-beside-a-full-one.md)
- [A coordinator's fast clock kept a deleted repository too long](bugs/fast-clock-keeps-deleted-repository.md)
- [A copy that dropped its rows of landings stayed blocked if its primary was lost](bugs/regions8-dropped-rows-block-repository.md)
- [A crash in a repository's first copy could leave a pack that nothing deleted](bugs/first-copy-leaves-stray-pack.md)
- [A cursor of the cluster's feed got 410 before it was older than history](bugs/feed-cursor-expires-early.md)
- [A cursor of the cluster's feed outlived a failback, and missed deletes](bugs/geo10-feed-cursor-outlives-failback.md)
- [A customer's erase exited 0 with the secret in a stage](bugs/names-customers-erase-misses-stages.md)
- [A customer's webhook read the operator's stage](bugs/names-staged-push-reads-operators-stage.md)
- [A cut-off gateway sent a new admin token to the forge, and told Git 401](bugs/cut-off-gateway-shows-forge-token.md)
- [A damaged coordinator went unnoticed beside a vote for a missing object](bugs/wrong-coordinator-beside-missing-object.md)
- [A damaged learner confirmed a damaged member's references](bugs/learner-confirms-references.md)
- [A damaged pack gave a wrong size](bugs/storage-k9-unchecked-kind.md)
- [A damaged replica that was one push behind was never repaired](bugs/storage-damaged-and-behind-never-repaired.md)
- [A date in the future that an earlier release stored still stops a branch's landings](bugs/stored-future-date-stops-landings.md)
- [A delete and an undelete hid a reopening from the repository's webhook](bugs/undelete-hides-reopening-from-webhook.md)
- [A deleted repository counted because an earlier one of its name had a fork](bugs/tenants-reused-name-keeps-counting.md)
- [A deleted repository that was restored by name is deleted by the next restore](bugs/restored-by-name-deleted-again.md)
- [A disk that had just caught up could leave a repository out of a listing](bugs/listing-by-disk-that-caught-up.md)
- [A disk that hung outside the log was never called slow](bugs/record-k23-frozen-node-not-called-slow.md)
- [A doubling failed a clone or a large push that was under way](bugs/doubling-fails-transfers.md)
- [A doubling refused listings, and ended the hold of a push for its webhook](bugs/record5-doubling-refuses-listings-and-inspections.md)
- [A doubling refused requests with every node up](bugs/core-k18-doubling-refuses-requests.md)
- [A doubling told the feed's readers of a reopening](bugs/core2-doubling-fakes-a-reopening.md)
- [A drain did not end if a node had lost only its link to control](bugs/core-home-cut-from-control.md)
- [A drain never ended if its target could not catch up with a busy repository](bugs/hot-drain-never-ends.md)
- [A failback forgets which commits landings left out](bugs/failback-forgets-skips.md)
- [A failback made a backup take a lost repository for a deleted one](bugs/regions6-unfinalized-tombstone-marks-backup-deleted.md)
- [A failback made the backup destroy the states that followed a lost prune](bugs/regions5-failback-destroys-backup-states.md)
- [A failback to a region on 0.7.0 lost every LFS file](bugs/regions-failback-to-old-release-loses-lfs.md)
- [A failed claim stopped a move whose home had lost its disk](bugs/failed-claim-stops-abdicated-move.md)
- [A failover and a failback bring back a purged repository](bugs/standby-revives-purged.md)
- [A fetch of 300 KB put a former file of 900 MB on the heap](bugs/storage-fetch-holds-former-file.md)
- [A fetch that was held open at a follower outlived a revocation](bugs/regions-held-request-outlives-revocation.md)
- [A fetch with both --shallow-since and --shallow-exclude got excluded commits](bugs/shallow-since-with-exclude.md)
- [A few characters of old encodings were converted differently from Git](bugs/encodings-differ-from-git.md)
- [A file could be confirmed before its folder was durable](bugs/folder-confirmed-before-its-parent-was-synced.md)
- [A first-parent log of a path lists a merge that Git leaves out](bugs/first-parent-log-lists-extra-merge.md)
- [A flood over many repositories had quiet commands refused, and an admin's](bugs/overload-wide-flood-hides-quiet-commands.md)
- [A flood over SSH made a gateway call itself starved](bugs/limits-ssh-flood-makes-gateway-unready.md)
- [A folder's archive differed from Git's](bugs/clients-folder-archive-differs.md)
- [A follower confirmed the export of a stale replica](bugs/export-confirmed-by-follower.md)
- [A follower delivered a cut archive as if it were whole](bugs/review-follower-ends-cut-archive-properly.md)
- [A follower followed its primary back to a snapshot, and kept nothing](bugs/regions2-put-back-primary-empties-follower.md)
- [A follower gave readers commits that had been deleted long ago](bugs/switch-follower-restarts-readers-grace.md)
- [A follower kept using a gateway that was cut off from its nodes](bugs/regions-follower-keeps-cut-off-gateway.md)
- [A follower lacked a commit that had just been forced away](bugs/regions-k1-not-our-ref.md)
- [A follower listed position 0 while it copied a prune](bugs/switch-prune-lists-position-zero.md)
- [A follower named the object format of a purged repository](bugs/regions-k1-old-object-format.md)
- [A follower never caught up with a backlog over the limit of one pack](bugs/regions-backlog-over-pack-limit.md)
- [A follower of a prefix copied what had been transferred out of it](bugs/regions-cache-copies-transferred.md)
- [A follower passed on a push whose name had gone to another repository meanwhile](bugs/clients10-follower-relays-push-after-rename.md)
- [A follower purged a repository that its reopened primary had lost](bugs/regions-reopened-primary-drops-pushes.md)
- [A follower said that a repository was blocked while it copied it](bugs/regions-k1-never-blocked-is-blocked.md)
- [A follower sent one purge twice](bugs/regions-passed-purge-applies-twice.md)
- [A follower served a state that its primary had lost](bugs/rivals-follower-serves-lost-state.md)
- [A follower that nobody had removed could never be promoted](bugs/last13-unknown-follower-can-never-be-promoted.md)
- [A follower that was a term ahead of its new primary threw pushes away](bugs/regions-ahead-follower-drops-pushes.md)
- [A follower that was cut off refused stale reads of renamed repositories](bugs/regions-stale-read-of-renamed-fails.md)
- [A follower whose nodes were put back further than its control hid a missing push](bugs/rivals-skewed-snapshot-hides-missing-push.md)
- [A follower with a shorter `history` destroyed a deleted repository everywhere](bugs/geo10-follower-history-destroys-deleted.md)
- [A follower's gateways never finished copying many rights](bugs/regions2-gateways-livelock-copying-rights.md)
- [A follower's pushes used up the tenant's rate at the primary](bugs/regions-follower-spends-primary-rate.md)
- [A forced failback replayed history to the cluster's webhook](bugs/copy3-forced-failback-replays-webhook-history.md)
- [A forced promotion during a second copy left the repository purged in every region](bugs/regions-recopy-cut-by-promotion-purges-repository.md)
- [A forced promotion exited 0 at a region that then refused every client](bugs/rivals-promote-succeeds-and-refuses-all.md)
- [A forced promotion that had succeeded could report an unknown outcome](bugs/regions-forced-promote-reports-unknown.md)
- [A forced push held all that it took off, outside the budget](bugs/forced-push-holds-history.md)
- [A forced push of many branches had an outcome too large to send](bugs/forced-push-outcome-too-large.md)
- [A forced restore dropped the files and locks that came while it ran](bugs/operator-forced-restore-drops-lfs-uploads.md)
- [A forced restore put a transferred repository into its first owner's new one](bugs/names-forced-restore-fills-old-owners-new-repository.md)
- [A forced switch dropped the waiting calls of a webhook that was off](bugs/regions8-forced-switch-while-webhook-off.md)
- [A forced switch undid the removal of a region for good](bugs/unsent-forced-switch-undoes-removal.md)
- [A forge that hung stopped all TLS handshakes from one address](bugs/review-forge-holds-handshakes.md)
- [A forge's yes of over 16 KiB gave 503 for good](bugs/forge-long-answer-is-503.md)
- [A fork of a parent with a damaged index never got its third copy](bugs/storage-fork-of-damaged-parent-stays-stale.md)
- [A fork of very many references stopped its nodes](bugs/forge-big-fork-livelock.md)
- [A fork or an undelete that raced a delete could pass its tenant's limit of bytes](bugs/tenants-fork-beside-delete-passes-bytes.md)
- [A fork sent every version of a large file whole](bugs/fork-sends-big-file-whole.md)
- [A fork with a later file of Git LFS could not be restored](bugs/operator-fork-with-lfs-cannot-be-restored.md)
- [A fork's admin listed and downloaded its parent's hidden LFS files](bugs/tenants-fork-lists-hidden-lfs-files.md)
- [A fork's admin read the parent's hidden commits through its stage](bugs/tenants-fork-escapes-by-stage.md)
- [A fork's fork was repaired with the same damaged file](bugs/storage-repair-links-damage-again.md)
- [A fork's links to a damaged pack kept the room that a repair needed](bugs/fork-keeps-room-from-repair.md)
- [A fork's paused checkout stopped its parent's shallow clones](bugs/review-fork-holds-pool-of-checkouts.md)
- [A fork's repack held a whole large file on the heap](bugs/storage-fork-repack-holds-large-file.md)
- [A fork's set-aside copy outlived the prune of another fork](bugs/orphan-outlives-another-forks-prune.md)
- [A former primary acknowledged writes after it had compared its repositories](bugs/switch-late-write-in-no-unsent-fork.md)
- [A former primary could make two identical unsent forks](bugs/regions-two-identical-unsent-forks.md)
- [A former primary sent a new webhook its whole history](bugs/regions-follower-replays-webhook-history.md)
- [A full disk and a node with broken links stopped three sound replicas](bugs/record-full-and-half-cut-of-five.md)
- [A full disk's short history of a purged repository spread to every replica](bugs/purged-short-history-spreads.md)
- [A full quota in etcd stopped every change in control for good](bugs/etcd-quota.md)
- [A gateway doubled a half-restored map, and repositories were "not found"](bugs/record5-half-restored-map-is-doubled.md)
- [A gateway kept an outdated list of older commits, and a valid push was refused on every try](bugs/clients-stale-haves.md)
- [A gateway kept the LFS folder that it had first opened](bugs/disks-lfs-folder-mounted-again-is-not-used.md)
- [A gateway served a stale read of what it had itself blocked](bugs/gateway-serves-withdrawn-stale-read.md)
- [A gateway that died while a region copied a repository again could leave it purged](bugs/regions-recopy-dies-between-purge-and-create.md)
- [A gateway that had missed a doubling needed control](bugs/core-gateway-missed-doubling.md)
- [A gateway that had only a cluster's first map could miss a revocation](bugs/first-map-has-no-voters.md)
- [A gateway that was cut off honoured revoked tokens](bugs/cut-off-gateway-honours-revoked.md)
- [A gateway went on listing pushes that the cluster had lost](bugs/gateway-lists-lost-pushes.md)
- [A gateway whose list of nodes control has lost can confirm stale rights](bugs/lost-node-list-confirms-rights.md)
- [A gateway whose share was not mounted confirmed uploads](bugs/known-unmounted-lfs-folder-loses-uploads.md)
- [A gateway with an old list of nodes confirmed stale rights](bugs/old-node-list-confirms-rights.md)
- [A gateway with an old map gave a wrong list of repositories](bugs/core-listing-old-map.md)
- [A gateway's death turned a check into a pass](bugs/hooks-dead-gateway-blinds-running-scripts.md)
- [A graceful stop cut off the end of an SSH clone on a slow link](bugs/stop-cuts-ssh-clone.md)
- [A handover could give one position to two pushes, and a cursor there was taken](bugs/handover-repeats-a-position.md)
- [A hidden default branch was named to readers](bugs/rights-hidden-default-branch-named.md)
- [A hung disk under XFS hung the clones that its node had taken up](bugs/core2-hung-disk-hangs-clones.md)
- [A hung gateway held up scripts for pushes through the others](bugs/hooks-hung-gateway-holds-scripts.md)
- [A hung LFS folder stopped Git, or killed the gateway](bugs/disks-hung-lfs-store-stops-git.md)
- [A hung spool disk stopped small pushes, while `status` passed](bugs/record10-hung-spool-unnoticed.md)
- [A hung spool kept a thread and a pack for each abandoned fetch](bugs/gateway2-hung-spool-keeps-abandoned-fetches.md)
- [A key that was used before finalizing did not outlast a switch](bugs/copy3-upgrade-forgets-keys.md)
- [A keyed landing that lacked its commit got 400 when it was sent again](bugs/keyed-landing-forgets-refusal.md)
- [A keyed retry applied twice across a planned switch](bugs/switch-k51-keyed-retry-applies-twice.md)
- [A keyed retry was judged afresh while two replicas' histories were short](bugs/short-history-forgets-keys.md)
- [A killed backup's part of a large file stayed for good](bugs/operator-killed-backup-leaves-lfs-parts.md)
- [A killed run's bundle was listed on a base that lacked what it needed](bugs/operator-killed-run-breaks-fork-state.md)
- [A landing brought back a forced-off secret after a restore, in a fork, or once landing was turned on](bugs/user-restore-forgets-forced-off.md)
- [A landing dropped a change to a file with `-diff`](bugs/forge-landing-drops-change-to-no-diff-file.md)
- [A landing from before the upgrade was refused for the quota when it was sent again](bugs/earlier-landing-over-quota.md)
- [A landing from far behind held up its branch](bugs/far-landing-holds-its-branch.md)
- [A landing on a pulled base undid a revert, or split the replicas' votes](bugs/pulled-base-undoes-revert.md)
- [A landing over the quota was told that the webhook did not answer](bugs/over-quota-landing-asks-webhook-blind.md)
- [A landing that had been skipped, and was sent again, undid a revert](bugs/clients-skipped-landing-returns.md)
- [A landing that merged a very old commit held up its branch](bugs/far-merge-holds-its-branch.md)
- [A landing that was left out got a later landing's answer when it was sent again](bugs/skip-answer-overwritten.md)
- [A landing that was sent again was refused for the quota that it had filled](bugs/resent-landing-over-quota.md)
- [A large fetch had deltas before their bases, and Git 2.39 refused it](bugs/clients-fetch-duplicate-base.md)
- [A late answer from control closed every group of a new cluster](bugs/late-answer-closes-new-cluster.md)
- [A late withdrawal dropped a newer note](bugs/core-k9-withdrawal-drops-new-note.md)
- [A leaked admin token could read the key that was to replace its own](bugs/snapshot-shows-new-signing-key.md)
- [A learner took the word of a member that had gone back with it](bugs/put-back-learner-loses-push.md)
- [A library that sent a push twice was told only of the second send](bugs/refused-copy-from-library.md)
- [A link into a missing volume ended the node](bugs/outside-linked-volume.md)
- [A live repository stayed marked as deleted in the backup](bugs/live-repo-stays-marked-deleted.md)
- [A lone push of many large LFS files failed at a small gateway](bugs/public-lfs-push-starves-itself.md)
- [A long chain's states were listed without their base](bugs/operator-long-chain-loses-states.md)
- [A long fast-forward had every replica hold the history in between](bugs/storage2-far-fast-forward-holds-history.md)
- [A lost deletion or rewind makes no unsent fork under a successor that runs an earlier release](bugs/regions8-put-back-ref-only-push-no-fork.md)
- [A lost file of records blocked the restore of sound bundles](bugs/backup11-lost-records-block-a-restore.md)
- [A lost folder of a backup was forgotten in silence if its repository was then deleted](bugs/backup3-follow-forgets-lost-folder.md)
- [A lost region deposed the one that was forced after it](bugs/rivals-cut-switch-lets-lost-region-depose.md)
- [A lost rollback made no unsent fork](bugs/regions5-lost-rollback-makes-no-unsent-fork.md)
- [A lost transfer showed the new owner's pushes to the old owner](bugs/regions-lost-transfer-shows-new-owners-pushes.md)
- [A machine that is put back revives a revoked token while the only other holder is down](bugs/old-machine-revives-token.md)
- [A machine that was put back took control's memory with it](bugs/core-machine-put-back.md)
- [A machine that went back to before its node joined a group lost a push](bugs/put-back-after-move-loses-push.md)
- [A machine's reboot beside two dead nodes stopped repositories with a live majority](bugs/reboot-beside-two-dead.md)
- [A malformed request used up its key](bugs/forge-malformed-uses-key.md)
- [A member of control that was stuck counted as up](bugs/stuck-control-looks-healthy.md)
- [A merge at which Git aborts got 503 for ever](bugs/clients-merge-that-aborts-git-gets-503.md)
- [A merge that brought nothing replaced an annotated tag](bugs/merge-strips-tag.md)
- [A message that was overtaken hid a holder's last write from the gateway](bugs/overtaken-watermark-hides-write.md)
- [A move made a voter of a disk that control knew to be old](bugs/unconfirmed-disk-becomes-a-voter.md)
- [A move to a disk that was too small was retried without end](bugs/move-retries-small-disk.md)
- [A move waited for ever for a source whose disk hung](bugs/core-hung-source-stops-move.md)
- [A name that never crossed began again at position 1](bugs/regions-positions-restart-after-switch.md)
- [A narrower token made its maker the admin of any of its repositories](bugs/tenants-narrower-token-lifts-rules.md)
- [A nearly full disk stopped the prune of a fork that would have freed it](bugs/storage-full-disk-stops-fork-erase.md)
- [A new disk could record a rival of a committed entry, which then replaced it](bugs/new-disk-confirms-a-rival-entry.md)
- [A new follower removed a running one with the same URLs](bugs/regions-second-follower-removes-first.md)
- [A node coordinated a group in which its disk did not vote](bugs/node-leads-from-another-disk.md)
- [A node never left a group whose members answered slowly](bugs/slow-members-stall-a-leave.md)
- [A node that crashes just after its move has ended waits for a long-dead member](bugs/restart-after-move-beside-dead-node.md)
- [A node that lagged during a family's restore kept its objects twice](bugs/lagging-node-keeps-two-copies.md)
- [A node that was cut off for a minute as it joined stayed empty for a day](bugs/cut-off-new-node-stays-empty.md)
- [A node that was only busy was marked as having a slow network](bugs/busy-node-is-marked-slow.md)
- [A node whose state disk hung was called healthy](bugs/core2-stalled-state-disk-stops-moves.md)
- [A node with a few inodes left died as it started](bugs/no-inodes-start-dies.md)
- [A node wrote in a folder of a newer format before it refused it](bugs/repair3-map-copy-in-newer-folder.md)
- [A note that found no room was reported as stored](bugs/core-full-state-disk-loses-notes.md)
- [A NUL in a push option kept the post-receive script from starting](bugs/hooks-nul-option-skips-post-receive.md)
- [A page of a listing left out a repository that was being renamed, or had it twice](bugs/record-listing-omits-renamed.md)
- [A panic in a read would have ended every replica](bugs/panic-in-a-read-ends-every-replica.md)
- [A panic in a router's event could leave other requests waiting for ever](bugs/panic-in-an-event.md)
- [A partial listing ends early](bugs/partial-listing-ends-early.md)
- [A paused gateway purged the next repository of a name](bugs/late-paused-gateway-purges-successor.md)
- [A paused planner wrote a checkpoint from a history that control had lost](bugs/checkpoint-of-a-lost-history.md)
- [A paused sweep deleted files that a restore had just confirmed](bugs/tenants-sweep-deletes-restored-files.md)
- [A peer's short visit ended a wait, and brought no rights](bugs/record11-peers-visit-ends-wait-without-rights.md)
- [A planned switch beside one group's outage stopped both regions](bugs/switch-promote-beside-outage-stops-all.md)
- [A planned switch dropped the calls that a webhook was owed](bugs/switch-k51-owed-calls-dropped.md)
- [A planned switch soon after a forced one dropped webhook calls](bugs/geo10-switch-after-forced-drops-lost-through.md)
- [A planned switch undid a change of the cluster's webhooks](bugs/regions-switch-undoes-rights-change.md)
- [A planned switch went ahead to a follower whose groups were closed](bugs/backup7-planned-switch-to-closed-groups.md)
- [A position fell across a planned switch](bugs/regions-k1-position-falls.md)
- [A post-receive run that waited through a transfer sent the new owner's pushes to the old owner](bugs/hooks-waiting-run-shows-old-owner-new-pushes.md)
- [A post-receive script's token read the next repository of the same name](bugs/hooks-token-outlasts-purge.md)
- [A pre-receive webhook's second page skipped commits, so a secret got in](bugs/inspection-page-skips-secret.md)
- [A prefix follower told Git LFS that other repositories did not exist](bugs/regions-cache-has-no-lfs.md)
- [A primary served nothing from seven seconds after a repeated `regions remove`](bugs/last15-primary-hangs-after-repeated-remove.md)
- [A primary that was half upgraded or rolled back kept its follower unhealthy](bugs/regions6-primary-rollback-wedges-follower.md)
- [A primary that was paused across a forced promotion served its old state](bugs/regions-k2-paused-primary.md)
- [A primary that was put back confused a follower's keys](bugs/copy3-put-back-primary-confuses-keys.md)
- [A primary that was put back still overwrote an earlier release's copy](bugs/copy3-put-back-primary-empties-old-copy.md)
- [A primary yielded to a follower that it could not reach](bugs/primary-yields-to-unreachable-follower.md)
- [A primary yielded to a region that it had just removed](bugs/yield-to-removed-region.md)
- [A promoted region's unfinished copy emptied another's whole one](bugs/regions-unfinished-copy-empties-follower.md)
- [A promotion at a follower without control stopped its primary](bugs/regions-promote-without-control-stops-all.md)
- [A proxy's 404 was taken to mean that a repository was gone](bugs/operator-proxy-404-skips-saves.md)
- [A prune beside a large push had sound replicas set aside](bugs/packs-prune-marks-sound-replicas-damaged.md)
- [A prune does not free a full replica that has missed many references](bugs/many-references-keep-pruned-disk-full.md)
- [A prune failed large pushes in flight with a false `no quorum`](bugs/storage-prune-fails-large-push.md)
- [A prune left a hole in the landings' index](bugs/clients-prune-leaves-hole-in-landing-index.md)
- [A prune stored every version of a large file whole](bugs/storage-prune-multiplies-large-file.md)
- [A prune that came with a switch destroyed states that were saved after it](bugs/backup-trusts-prune-that-switch-brings.md)
- [A prune that had applied got 503](bugs/late-prune-applies-but-gets-503.md)
- [A prune that had been settled destroyed later work](bugs/late-prune-destroys-undo.md)
- [A prune that never crossed made sound replicas look damaged](bugs/regions-uncrossed-prune-fails-verify.md)
- [A purge did not free a disk whose missed entries were larger than its free space](bugs/record7-full-disk-purge-never-fits.md)
- [A purge did not free a full disk if the name was created again first](bugs/core8-purge-then-recreate-keeps-disk-full.md)
- [A purge did not free a full disk if the name's next repository had many references](bugs/core11-many-references-keep-purged-disk-full.md)
- [A purge left an earlier release's copy in an unsent fork](bugs/copy3-purge-keeps-old-copy-as-unsent.md)
- [A purge on a full disk kept the repository, and reported lost pushes](bugs/record7-full-disk-purge-kept-as-overruled.md)
- [A purge that got 412 destroyed the repository's stage](bugs/tools2-refused-purge-destroys-stage.md)
- [A purge that had been settled destroyed the next repository of that name](bugs/core-settled-purge-destroys-successor.md)
- [A purge that had waited unread destroyed a repository that was renamed to its name](bugs/late-unread-purge-hits-renamed-successor.md)
- [A purge that never crossed made sound replicas look damaged](bugs/regions5-uncrossed-purge-fails-verify.md)
- [A purge that was refused could have given up a push's objects](bugs/failed-purge-gives-up-objects.md)
- [A purged repository returns in silence if an earlier release marked it](bugs/old-mark-revives-purged.md)
- [A purged repository's push ran the scripts of an older one that took its name](bugs/hooks-purged-push-runs-in-another-repository.md)
- [A purged repository's push ran the scripts of an undeleted one that took its name](bugs/hooks-purged-push-runs-in-undeleted-repository.md)
- [A push and a delete that had been settled applied again when a cut healed](bugs/core-settled-push-applies-after-cut.md)
- [A push just before a forced restore left the repository blocked](bugs/forced-restore-beside-push-stays-blocked.md)
- [A push of many references got no post-receive script](bugs/hooks-many-refs-skip-post-receive.md)
- [A push over SSH failed if its LFS uploads took longer than idle_time](bugs/clients-long-lfs-upload-fails-ssh-push.md)
- [A push over SSH that was refused halfway left a reader on its channel](bugs/refused-ssh-push-leaves-a-reader.md)
- [A push that a wrong `nodes trust` lost was not kept, once the trusted nodes had left its group](bugs/overruled-push-dropped-after-move.md)
- [A push that applied was told stale info](bugs/applied-push-told-stale.md)
- [A push that began before a reopening could be submitted twice](bugs/push-across-a-reopening-runs-twice.md)
- [A push that claimed the largest length got no answer](bugs/clients-huge-length-panics.md)
- [A push that deleted many long branches waited a second for each](bugs/delete-waits-a-second-per-branch.md)
- [A push that follows `nodes trust` could be lost with no copy kept](bugs/push-after-a-word-is-not-kept-aside.md)
- [A push that had waited unread applied after it had lost a race](bugs/late-unread-push-applies-after-lost-race.md)
- [A push that ran for long was told `no quorum`](bugs/overload-long-push-told-no-quorum.md)
- [A push that waited in a paused gateway brought back an erased secret](bugs/late-push-brings-back-erased-secret.md)
- [A push under refs/quorate/slices/ is left out of the repository's feed](bugs/slice-name-evades-feed.md)
- [A push waited for minutes behind a far landing, to be told `busy`](bugs/push-waits-out-a-long-run.md)
- [A pushed .lfsconfig borrowed the hook server's token](bugs/hooks-lfsconfig-borrows-hook-servers-token.md)
- [A read that a reopening overtakes is told a position of the next lineage](bugs/read-across-reopening-gets-wrong-position.md)
- [A read that waited in the kernel could stop the whole node](bugs/hidden-read-stops-the-node.md)
- [A reader could learn of deleted commits through its haves](bugs/haves-of-deleted-commits.md)
- [A reader of the cluster's feed kept undone pushes until the repository's next event](bugs/feed-silent-about-reopening.md)
- [A rebuilt catalog hid deleted repositories that had been renamed](bugs/operator-rebuilt-catalog-forgets-deleted-names.md)
- [A recovery that control has forgotten never ends](bugs/forgotten-recovery-never-ends.md)
- [A refill failed pushes at a load that two nodes had served](bugs/refill-refuses-what-two-nodes-serve.md)
- [A refill of a pack of 274 KB wrote 8 GB of scratch files](bugs/packs3-refill-writes-gigabytes-for-small-pack.md)
- [A refilled node vouched for rights that it had lost](bugs/record11-refilled-node-brings-revoked-token-back.md)
- [A refusal named whatever step had run out of time](bugs/refusals-named-a-chance-cause.md)
- [A refusal took longer for a deleted object than for an unknown one](bugs/refusal-is-slower-for-stored.md)
- [A refused push kept nodes busy, and blocked all other pushes](bugs/limits-refused-push-runs-on.md)
- [A region on 0.7.0 could follow a later primary, and take over from it](bugs/regions-old-follower-ignores-transfer.md)
- [A relative's purge destroyed a fork's only copy of an overruled push](bugs/purge-destroys-overruled-fork.md)
- [A removed follower forgot that in a restart, and its promotion stopped the primary](bugs/geo11-removed-follower-forgets-and-stops-primary.md)
- [A removed node came back after a restore](bugs/repair3-removed-node-returns.md)
- [A removed primary came back as a second one](bugs/regions-removed-primary-serves-again.md)
- [A removed region that was forced took pushes again once it was cut off](bugs/regions-removed-region-takes-pushes.md)
- [A removed SSH key worked again, as a paused gateway added it late](bugs/late-removed-key-returns-behind-proxy.md)
- [A rename hid the states of earlier generations](bugs/operator-rename-hides-earlier-states.md)
- [A rename or a delete lost a waiting post-receive run](bugs/hooks-rename-loses-waiting-post-receive.md)
- [A rename shed a repository's own scripts](bugs/known-rename-sheds-hook-scripts.md)
- [A renewed certificate was never loaded](bugs/operator-renewed-certificate-never-loaded.md)
- [A reopening after a forgotten one hid lost pushes from the backup](bugs/second-reopening-hides-loss-from-backup.md)
- [A reopening freed a former name, and status said that all was well](bugs/tenants-lost-former-name-unreported.md)
- [A repair dropped the commits that only the history kept](bugs/storage-repair-forgets-history.md)
- [A repair waited for a source that was known to be down, and pushes failed meanwhile](bugs/record-repair-waits-for-silent-peer.md)
- [A repaired replica abstained on keyed writes for 30 hours](bugs/core6-repaired-replica-refuses-keys.md)
- [A repeated `regions remove` stopped the other cluster, and took the lead with no reset](bugs/last13-repeated-remove-stops-the-other-cluster.md)
- [A replace reference hid a commit from a check](bugs/hooks-replace-ref-blinds-scripts.md)
- [A replica behind a slow link never caught up](bugs/core2-slow-link-never-catches-up.md)
- [A replica ran one entry again and again](bugs/batch-drops-a-suspicion.md)
- [A replica that was overruled could not take a long history](bugs/overruled-replica-with-long-history.md)
- [A replica was shown as current before that was on its disk](bugs/current-before-durable.md)
- [A replica whose Git had given up on a read was asked again](bugs/costly-read-is-repeated.md)
- [A repository expired just after an upload of a file that it had](bugs/tenants-upload-does-not-keep-repository.md)
- [A repository that another history created again destroyed the first without a copy](bugs/core6-twice-created-repository-destroyed.md)
- [A repository that is larger than its disk's free space is never repaired](bugs/aside-copy-blocks-repair.md)
- [A repository that was created just before a handover got no reset](bugs/recorded-creation-misses-its-reset.md)
- [A repository that was deleted during its first save failed every later run](bugs/operator-half-saved-then-deleted.md)
- [A repository that was deleted twice lost its backup at once](bugs/operator-keep-deleted-counts-from-first-delete.md)
- [A repository that was purged and made anew took an erased secret again](bugs/late-purge-forgets-erased.md)
- [A repository that was renamed during a backup was restored by neither prefix](bugs/operator-prefix-restore-omits-renamed.md)
- [A repository with more tips than one fetch request holds is never backed up](bugs/backup-over-fetch-request-limit.md)
- [A repository's first .mailmap could take a day to show](bugs/first-mailmap-stays-unseen.md)
- [A repository's waiting tasks kept its reads from starting](bugs/review-held-no-quorum.md)
- [A repository's webhook gets no sign of a reopening whose survivor missed a restore](bugs/reopening-unsignalled.md)
- [A request that could never fit fired no alert](bugs/too-large-request-fires-no-alert.md)
- [A restart during the founding closed every group](bugs/core-founding-on-stopped-nodes.md)
- [A restart of a dead node's replacement can stall the replacement](bugs/restart-while-joining-beside-dead-node.md)
- [A restart of a log shipper ended the process](bugs/review-closed-log-pipe-ends-process.md)
- [A restart waited for a member that had died silently seconds before](bugs/core-silent-death-unnoticed.md)
- [A restart while control was away lost tenants' usage](bugs/record-restart-without-control-loses-usage.md)
- [A restarted --follow checked no file for up to a day](bugs/operator-restarted-follow-checks-nothing.md)
- [A restarted node could wait for a member that was known to be dead](bugs/restart-waits-for-known-dead-member.md)
- [A restarted node stays out of a group for long after a slow network has recovered](bugs/lost-question-waits-for-round-trips.md)
- [A restarted node waited for a disk that `status` did not name](bugs/wait-that-status-does-not-name.md)
- [A restarted node waited for ever for a peer whose disk hung](bugs/hung-disk-blocks-restart.md)
- [A restarted node waited for voters that were up, and never read them](bugs/last12-restarted-voter-reads-too-few.md)
- [A restarted replica was out for the whole walk of a far landing](bugs/cold-replica-replays-far-landing.md)
- [A restore brings back a key that was removed here, if another cluster removed it too](bugs/removed-key-returns-by-other-removal.md)
- [A restore brought back an LFS file that had been erased](bugs/lfs-restore-returns-erased-file.md)
- [A restore by name brought the older of two repositories](bugs/operator-restore-by-name-takes-older-repository.md)
- [A restore by name overwrote another owner's repository](bugs/operator-restore-by-name-overwrites-another.md)
- [A restore changes a default branch whose short name starts with `refs/heads/`](bugs/restore-changes-default-branch.md)
- [A restore could give a webhook its old secret back](bugs/restore-undoes-webhook-secret.md)
- [A restore exits 0 though a gateway may still have a key that it removed](bugs/restore-hides-504-of-key-removal.md)
- [A restore gave a fork the LFS file that its parent hides](bugs/lfs-restore-gives-fork-hidden-file.md)
- [A restore gives a false reason for not deleting an empty repository](bugs/old-empty-deletion-fails-restore.md)
- [A restore left an SSH key its old rights, if the key was removed and added again with fewer](bugs/standby-keeps-narrowed-key.md)
- [A restore left an SSH key that its backup knew to be removed](bugs/restore-keeps-removed-key.md)
- [A restore left out a repository whose manifest was lost](bugs/user-restore-skips-lost-manifest.md)
- [A restore left out the post-receive webhook once the other had been set](bugs/operator-restore-skips-post-receive-webhook.md)
- [A restore made an unwatched branch the default, and a secret landed on it](bugs/restored-default-branch-unwatched.md)
- [A restore missed the lost folder of a repository that nobody had deleted](bugs/catalog-takes-any-tombstone.md)
- [A restore of several entries forgot that its default branch had not been watched](bugs/backup11-long-restore-forgets-newly-watched.md)
- [A restore or an import could undo an admin's change of settings](bugs/restore-undoes-concurrent-settings.md)
- [A restore over a deleted repository dropped its later files and its locks](bugs/operator-restore-of-deleted-drops-lfs.md)
- [A restore over a purged name renumbered its earlier events](bugs/restore-renumbers-events.md)
- [A restore panicked on an empty state](bugs/operator-restore-panics-on-empty-state.md)
- [A restore said nothing of a repository that --follow could not save](bugs/tools2-follow-never-lists-unsaved-repository.md)
- [A restore that found equal references did not bring what was forced off](bugs/equal-refs-restore-forgets-forced-off.md)
- [A restore that has only deletions skips the backup's rights](bugs/deletions-only-restore-skips-rights.md)
- [A restore that was interrupted just after its create lost stale_reads](bugs/resumed-restore-loses-stale-reads.md)
- [A restore to a point in time gave the first owner the new owner's commits](bugs/names-point-in-time-brings-new-owners-state.md)
- [A restore to a time at which the standby was being refreshed gives an outdated state](bugs/time-inside-standby-restore.md)
- [A restore to a time missed a push that a reopening had lost](bugs/operator-restore-time-after-reopen.md)
- [A restore to a time took the oldest position left, after history was raised](bugs/restore-time-after-raising-history.md)
- [A restore to a time took the wrong state](bugs/user-restore-to-shown-time.md)
- [A restore to a time was refused in a restored repository](bugs/time-restore-refused-after-restore.md)
- [A restore took a repository that was not selected](bugs/operator-restore-picks-unselected.md)
- [A restore turned the old owner's webhook on again](bugs/operator-restore-returns-old-owners-webhook.md)
- [A restore without `--force` brings back a repository that is purged while it runs](bugs/restore-revives-purged-meanwhile.md)
- [A restore, a delete or turning it off dropped a repository's waiting post-receive events](bugs/operator-restore-drops-hook-events.md)
- [A restored cluster confirms the export of a replica that lacks acknowledged pushes](bugs/export-confirmed-by-other-history.md)
- [A restored repository used its positions again](bugs/user-positions-restart-after-restore.md)
- [A restored repository's positions fell](bugs/positions-fall-after-restore.md)
- [A resumed restore leaves the slices' prefix in `hidden_from_fetch`](bugs/slices-prefix-stays-hidden.md)
- [A returning primary refused the word of a region that it had never heard of](bugs/switch-newer-primary-is-a-stranger.md)
- [A returning replica stayed stale for long while it replayed landings from far behind](bugs/slow-replay-keeps-replica-stale.md)
- [A returning replica trailed a storm of landings that filled the cores](bugs/replica-trails-a-landing-storm.md)
- [A returning zone stayed away from groups that needed it](bugs/overload-returning-zone-waits-beside-silent-node.md)
- [A revocation did not wait for a gateway that control does not know](bugs/roll-call-misses-gateway.md)
- [A revocation that most nodes missed was lost along with control and the gateways' state](bugs/revocation-on-too-few-nodes.md)
- [A revoked admin token could end a recovery of control](bugs/revoked-token-ends-recovery.md)
- [A revoked token worked again after one machine was put back beside drained nodes](bugs/core11-revoked-token-returns-beside-drained-nodes.md)
- [A revoked token's purge could make replicas give up objects, and was then answered wrongly](bugs/revoked-purge-is-told-unknown.md)
- [A rewrite of many branches hung, and held up `main`](bugs/forge-history-rewrite-hangs.md)
- [A rolling restart refused a large push](bugs/core2-large-push-two-restarts.md)
- [A row with no entry crashed the members of a moving group](bugs/empty-row-crashes-a-move.md)
- [A run that met one lost file of a fork deleted the fork's base](bugs/packs-expiry-takes-damaged-forks-base.md)
- [A script could not clone or pull from its repository](bugs/hooks-deploy-script-cannot-clone-or-pull.md)
- [A script that a restart killed counted as run](bugs/hooks-service-restart-loses-post-receive.md)
- [A script's background job lost its repository](bugs/public-hook-background-job-loses-repository.md)
- [A script's colours and a push's Latin-1 options were altered](bugs/public-hook-output-and-options-altered.md)
- [A second `ssh-key remove` said "not found" while a gateway could still accept the key](bugs/ssh-key-remove-again.md)
- [A second grant to an SSH key removed the first granter](bugs/rights-ssh-key-loses-issuer.md)
- [A second import from a URL exited 0 without the files](bugs/known-second-import-misses-lfs-files.md)
- [A second init ignored --behind-proxy](bugs/user-init-ignores-behind-proxy.md)
- [A second unsent fork overwrote the first](bugs/switch-unsent-fork-overwritten.md)
- [A secret that was forced off beside many tags could land again](bugs/forge-mirror-push-forgets-forced-off.md)
- [A set-aside disk was deleted although it was ahead of the cluster](bugs/expired-disk-was-ahead.md)
- [A shallow clone got too little if the excluded branch moved](bugs/packs-shallow-exclude-moves.md)
- [A shallow clone's fetch from a fork had the node list every object](bugs/shallow-fetch-lists-all-objects.md)
- [A signed commit on one that had landed put that one on the branch twice](bugs/signed-lands-twice.md)
- [A slow control could found an etcd of its own](bugs/founder-starts-on-an-old-token.md)
- [A slow learner held a busy repository's pushes](bugs/hot-drain-holds-pushes.md)
- [A slow replica made a fetch fail with `not our ref`](bugs/slow-replica-makes-want-unknown.md)
- [A small commit with no length was always told `busy`](bugs/review-chunked-commit-always-busy.md)
- [A snapshot from before the first follower made two healthy primaries](bugs/rivals-early-snapshot-makes-two-primaries.md)
- [A snapshot whose history was trimmed replaced another history without a copy](bugs/trimmed-snapshot-replaces-another-history.md)
- [A snapshot's references were written whether or not they fitted](bugs/install-ignores-size-of-references.md)
- [A sound fork kept the room that its parent's repair needed](bugs/sound-fork-keeps-room-from-repair.md)
- [A stalled clone held up equal clones when the spool was full](bugs/review-stalled-clone-holds-equal-clones.md)
- [A stalled disk froze a node that was checking a large push](bugs/storage-k30-stall-freezes-node.md)
- [A stalled log stopped a gateway](bugs/review-stalled-log.md)
- [A standby stopped getting a repository that was renamed](bugs/regions-standby-restore-fails-after-rename.md)
- [A starved test took a sound node for silent](bugs/starved-test-takes-a-node-for-silent.md)
- [A state had the old owner's name and the new owner's push](bugs/operator-backup-mixes-name-and-pushes.md)
- [A step in the manual made the next backup delete the live bundles](bugs/operator-old-generation-destroys-states.md)
- [A stopping gateway does not wait for a client that is busy](bugs/stop-cuts-conversations.md)
- [A stopping gateway failed every call on a kept HTTP connection](bugs/clients-stopping-gateway-fails-kept-http.md)
- [A stopping gateway failed every command on a shared SSH connection](bugs/clients-stopping-gateway-fails-shared-ssh.md)
- [A stopping gateway forgot a push when it closed that push's connection](bugs/stop-forgets-push-of-shared-connection.md)
- [A stopping gateway waited for a push, and failed it by refusing its webhook's reads](bugs/stop-refuses-inspection.md)
- [A strict landing dropped a change that differed only in white space](bugs/forge-strict-landing-drops-change.md)
- [A sweep deleted a file that `repo restore` could still lead to](bugs/tenants-sweep-deletes-file-within-history.md)
- [A sweep deleted files that another cluster had restored since its tally](bugs/tenants-sweep-trusts-old-tally.md)
- [A switch between earlier releases can leave a purged repository in an unsent fork](bugs/regions8-old-primary-purge-makes-unsent-fork.md)
- [A switch during an upgrade dropped calls of the cluster's webhook](bugs/copy3-unfinalized-switch-drops-cluster-calls.md)
- [A switch hid from a follower that its primary was put back](bugs/unsent-put-back-before-switch-makes-no-fork.md)
- [A switch in one of two clusters that have removed each other stops the other](bugs/last15-switch-stops-the-separate-cluster.md)
- [A switch to a region that runs 5331d214 made needless unsent forks](bugs/regions5-planned-switch-in-upgrade-makes-unsent-fork.md)
- [A switch to a region whose clock was behind dropped owed calls](bugs/geo10-slow-clock-drops-owed-calls.md)
- [A tenant that kept forking had its pushes held, though it was nearly empty](bugs/tenants-forks-multiply-phantom-bytes.md)
- [A tenant with room was told that it was full](bugs/record-transfer-counts-twice.md)
- [A tenant's count left out acknowledged writes](bugs/record-tenant-count-misses-writes.md)
- [A test of a long branch's delete failed once in 64 runs](bugs/test-of-a-long-delete-fails-on-a-boundary.md)
- [A token could not list its own repositories](bugs/forge-list-refuses-own-glob.md)
- [A token's writes applied 20 seconds after its revocation had returned](bugs/late-revoked-token-still-writes.md)
- [A transfer took a tenant past its bytes](bugs/known-transfer-passes-tenants-bytes.md)
- [A trim that a snapshot overtook made a short history pass for whole](bugs/overtaken-trim-forgets-short-history.md)
- [A valid request with from was refused beside a prune](bugs/forge-from-beside-prune.md)
- [A waiver was dated ahead, so pushes that had merely lost were kept aside](bugs/waiver-is-dated-ahead.md)
- [A webhook declined a push's copy, and then agreed to the first send](bugs/webhook-declines-copy.md)
- [A webhook was told of a lost repository under its stored name](bugs/regions-lost-fork-named-by-stored-name.md)
- [A webhook's large backlog called off every planned switch](bugs/switch3-webhook-that-is-off-stops-every-switch.md)
- [A webhook's token read a blocked repository](bugs/rights-inspection-reads-blocked.md)
- [A webhook's yes counted for a repository that was made again](bugs/approval-outlives-generation.md)
- [A write that a reopening overtook was told a position of the next lineage](bugs/write-across-reopening-gets-wrong-position.md)
- [A write that the replicas could not decide held up its repository](bugs/unjudgeable-push-holds-its-repository.md)
- [A write that was held up between regions repeated what its client had undone](bugs/late-write-between-regions.md)
- [A write to control that timed out was answered as refused](bugs/control-write-refused-but-sent.md)
- [A writer blinded a script by pushing 5,001 branches](bugs/known-many-branches-blind-hook-scripts.md)
- [A writer who knew a hidden LFS file's id could download it](bugs/lfs-writer-publishes-hidden-file.md)
- [A wrong `nodes trust` lost pushes in silence](bugs/core-k4-trust-old-disk.md)
- [A wrong clock made a wrong `nodes trust` lose a push with no copy](bugs/record10-fast-clock-trust-loses-silently.md)
- [A wrong size in a large pack hid a rename from a blame](bugs/wrong-size-hides-a-rename.md)
- [A young cursor of the cluster's feed gets 410 after a running node was cut off for about history](bugs/feed-cursor-expires-after-long-partition.md)
- [A young cursor of the cluster's feed got 410 after one node was down for long](bugs/feed-cursor-expires-after-outage.md)
- [About one clone in a hundred through Caddy was cut off](bugs/clients2-caddy-cuts-clones.md)
- [Adding a machine undid the edits of cluster.json](bugs/init-undoes-own-certificate.md)
- [After 33 resets, a keyed retry gave a position that was never shown](bugs/geo11-retry-gives-wrong-position-after-33-resets.md)
- [After `control restore`, a lone survivor could not be reopened](bugs/reopen-after-restore-waits.md)
- [After `control restore`, an empty node confirmed a revoked token](bugs/empty-node-revives-token.md)
- [After a delete, commits that were never on the branch could not land](bugs/landing3-delete-refuses-newer-commits.md)
- [After a disk replacement, a waiting node spun, and `nodes trust` was refused](bugs/trust-refused-while-node-spins.md)
- [After a doubling, old disks from after a reopening were set aside](bugs/record5-doubling-voids-heeded-reopenings.md)
- [After a failback, a backup marked a repository as deleted that nobody had deleted](bugs/regions2-failback-marks-uncrossed-repository-deleted.md)
- [After a failback, a key answered for a write that had been taken back](bugs/regions-failback-key-answers-lost-write.md)
- [After a failback, a keyed retry at another gateway is told a wrong position](bugs/keyed-retry-old-offset.md)
- [After a failback, a restore to a time gives the state from before the failover](bugs/time-during-failover.md)
- [After a failback, a restore to the other cluster's position gives a wrong state](bugs/foreign-position-wrong-state.md)
- [After a failback, landing went by landings that a forced switch had lost](bugs/backup7-failback-revives-lost-landing-rows.md)
- [After a failover under an earlier release, a kept state is refused as expired](bugs/old-failover-time-refused.md)
- [After a fast-forward to a branch that merged main, pushers sent that branch's history again](bugs/backup11-back-merge-makes-pushers-resend.md)
- [After a gateway was killed, the load's bots were told of conflicts](bugs/bot-conflicts-with-its-unknown-landing.md)
- [After a handover, a backup lets the only copy of lost pushes expire](bugs/handover-hides-loss-from-backup.md)
- [After a joint crash, two live nodes of three refuse](bugs/joint-crash-waits.md)
- [After a leak, the replacements were signed by a key that the leaked token had added](bugs/replacements-get-thiefs-key.md)
- [After a plain `git pull` from far behind, other pushers sent the branch's history again](bugs/clients10-pull-merge-makes-pushers-resend.md)
- [After a plain git pull, a landing brought back a reverted commit](bugs/clients2-pull-undoes-revert.md)
- [After a power cut that two of five machines did not survive, no word made anything serve](bugs/record11-trusted-power-cut-two-dead-serves-nothing.md)
- [After a power cut, drained nodes left the gateways unsure of rights](bugs/drained-nodes-leave-rights-in-doubt.md)
- [After a primary was put back, a retry was told of a write that was not there](bugs/regions-put-back-keeps-lost-keys.md)
- [After a prune, a landing that was sent again was refused for the quota that it had filled](bugs/resent-landing-over-quota-after-prune.md)
- [After a pull from far behind was pushed, landings were refused as too old](bugs/pull-makes-landings-too-old.md)
- [After a rebase, a post-receive script got wrong ranges](bugs/hooks-rebase-gives-post-receive-wrong-range.md)
- [After a rename back to its first name, a repository's deploy left removed files in place](bugs/hooks-rename-back-loses-deploys-index.md)
- [After a reopening, `repo restore --position` went back past a failback](bugs/position-crosses-jump-after-reopening.md)
- [After a reopening, a survivor could publish an entry that was then discarded](bugs/publish-races-a-reopening.md)
- [After a reopening, three sound nodes refused for 49 s after a power cut](bugs/restart-is-quadratic-after-disk-replacement.md)
- [After a restart, the hook server refused every push](bugs/hooks-restart-refuses-all-pushes.md)
- [After a restore in slices, sound commits were too old to land](bugs/sliced-restore-refuses-landings.md)
- [After a rotation of keys, `promote --dir` failed at the follower](bugs/retired-token-stops-promotion.md)
- [After a run of 0.7.0, backups and restores skipped a repository's files](bugs/operator-old-tool-run-loses-lfs-files.md)
- [After a run was killed in its expiry, later runs missed the bundles that it had removed](bugs/packs-killed-expiry-fails-later-runs.md)
- [After a snapshot, keys that crossed ahead of their writes counted in a forced switch](bugs/regions-put-back-keys-cross-early.md)
- [After an undelete, a repository's feed had none of its earlier pushes](bugs/undelete-hides-events.md)
- [After an upgrade, a restore to an expired time pushes a purged predecessor's contents](bugs/expired-time-takes-old-generation.md)
- [After any reopening, a returning node left its groups without asking their members](bugs/record5-old-reopening-hides-lost-push.md)
- [After control went back to before a finished recovery, no group moved again](bugs/record5-put-back-control-stops-all-moves.md)
- [After every gateway had rebooted, nothing told the operator how to get LFS files deleted again](bugs/lfs-erase-after-reboot-gives-no-step.md)
- [After one reopening, every old disk was set aside for good](bugs/core2-second-reopening-starts-empty.md)
- [After two switches of regions, a backup let the pushes expire that the first had lost](bugs/backup-second-switch-hides-first.md)
- [All replicas stayed stale after one with a longer history was overruled](bugs/stale-for-good-after-overruling.md)
- [Among merge bases of one date, `compare` chose another than Git](bugs/merge-base-among-equal-dates.md)
- [An `erase` on a copy of whole disks deleted the original's LFS files](bugs/lfs-copy-of-disks-erases-real-files.md)
- [An admin of a prefix hid a branch, and rewound it past the operator's script](bugs/hooks-customer-hides-branch-from-scripts.md)
- [An advertisement named commits that had been forced off a second time](bugs/forge-k28-same-commits-forced-off-twice.md)
- [An amended copy of a commit had its landing acknowledged and dropped](bugs/forge-amended-copy-swallows-landing.md)
- [An API body that took over 30 s to arrive got 400](bugs/slow-api-body-gets-400.md)
- [An earlier release dropped a backup's file of what was forced off](bugs/backup11-old-release-drops-rewinds-file.md)
- [An earlier release's backup deleted the bundles that a fork needed](bugs/operator-earlier-tool-destroys-fork.md)
- [An early answer of the primary's ended a follower's gateway](bugs/review-follower-reads-reused-body.md)
- [An empty folder's answer ended the wait for its volume](bugs/core-old-disk-late-mount.md)
- [An empty new value deleted the reference](bugs/user-api-empty-new-deletes.md)
- [An empty replica replayed a long history if it had found no peer at first](bugs/empty-replica-replays-after-a-lonely-start.md)
- [An empty SHA-256 repository was imported as SHA-1](bugs/operator-import-empty-sha256.md)
- [An entry whose pack was lost on two of five blocked its repository](bugs/core-k10-unadoptable-entry-on-two.md)
- [An erase always failed for a name of 200 bytes](bugs/operator-erase-fails-for-longest-name.md)
- [An erase at a drill on copied disks deleted the real cluster's files](bugs/rivals-drill-erase-deletes-real-lfs-files.md)
- [An erase missed the backup of an earlier repository of that name](bugs/operator-erase-misses-backup-of-reused-name.md)
- [An erase missed the stage of a failed import](bugs/operator-erase-misses-stage-of-failed-import.md)
- [An erased tag could reach a client in a pack that was made for another](bugs/erase-misses-tag-in-shared-pack.md)
- [An erasure could pass without asking every node](bugs/erase-old-list-of-nodes.md)
- [An expired cursor of the cluster's feed skipped events, and got no 410](bugs/expired-cursor-skips-silently.md)
- [An export confirmed a copy that had not finished](bugs/tools2-export-confirms-unfinished-copy.md)
- [An export had deltas before their bases](bugs/export-puts-delta-before-base.md)
- [An export misses that its stopped neighbours are ahead, after an undelete](bugs/export-behind-across-undelete.md)
- [An export of a replica that was behind exited 0 if no other replica could be asked](bugs/export-behind.md)
- [An idempotency key ended early after 16 resets with a switch among them](bugs/unsent-keys-end-after-16-resets.md)
- [An idle gateway tells a large commit `busy` on every retry](bugs/browse4-large-commit-always-busy.md)
- [An idle gateway told a `from` of 100 updates `busy` on every retry](bugs/clients5-from-always-busy.md)
- [An import after a restore undid people's pushes](bugs/user-import-after-restore.md)
- [An import at an old name overwrote the new owner's repository](bugs/user-import-at-old-name-overwrites-new-owner.md)
- [An import by 0.7.0 deleted a repository's tables](bugs/operator-old-import-wipes-lfs.md)
- [An import by an earlier release shows what its source hid, and could not be mended once people had pushed](bugs/earlier-imports-show-hidden.md)
- [An import chooses badly among a linked repository's names](bugs/import-picks-wrong-name.md)
- [An import left out a repository inside another's folder](bugs/tools2-import-skips-nested-repositories.md)
- [An import left out the references in a folder that it could not read](bugs/tools2-import-skips-unreadable-refs.md)
- [An import left out the repositories behind a link](bugs/user-import-skips-linked-folder.md)
- [An import made two repositories of one that had a second name](bugs/import-alias-link.md)
- [An import of a path with none of its files exited 0](bugs/user-import-without-lfs-files-exits-0.md)
- [An import or a restore pushes into a repository that was purged and made anew meanwhile](bugs/transfer-writes-to-later-generation.md)
- [An import undoes a default branch that is set while it runs](bugs/import-undoes-concurrent-head.md)
- [An import wanted a file for a pointer of size 0](bugs/public-import-wants-empty-lfs-file.md)
- [An interrupted restore never brought its files once someone had pushed](bugs/operator-interrupted-restore-never-brings-lfs.md)
- [An old backup undid a transfer](bugs/names-old-backup-undoes-transfer.md)
- [An old clone put an erased file of Git LFS back in the store](bugs/late-erased-lfs-file-returns.md)
- [An old landing that was sent again after a prune was refused for the quota](bugs/old-pruned-landing-over-quota.md)
- [An old primary takes the lead back if a clock was ahead at its promotion](bugs/geo10-fast-clock-lets-old-primary-win.md)
- [An old primary that had removed its successor served on](bugs/geo10-old-primary-that-removed-successor-serves-on.md)
- [An old primary's return undid a later change of a tenant](bugs/regions-old-primary-undoes-tenant-change.md)
- [An older key signed pre-receive webhooks' tokens](bugs/webhook-token-keeps-old-key.md)
- [An outage of a follower's control stopped its reads](bugs/regions-control-outage-stops-reads.md)
- [An overload changes coordinators with no fault](bugs/overload-changes-coordinators.md)
- [An overload went on under a load that the cluster could serve](bugs/overload-outlasts-its-load.md)
- [An SSH connection that was held back kept its memory for ten minutes after its client had gone](bugs/held-back-ssh-connection-keeps-its-memory.md)
- [An undelete forgot idempotency keys](bugs/undelete-forgets-keys.md)
- [An update with `from` that brought no objects was refused for the quota](bugs/clients7-from-without-objects-over-quota.md)
- [An upgrade announced a reopening that had not happened](bugs/upgrade-announces-false-reopening.md)
- [Backups reported success without the unsent forks](bugs/backups-skip-unsent-forks.md)
- [Behind a proxy, pushes that began just after a gateway's machine died hung for 16 minutes](bugs/proxy-hangs-on-dead-machine.md)
- [Behind Caddy 2.6.2, a gateway's death gave a cut archive as a whole one, and hung a push](bugs/caddy-hides-cut-answer.md)
- [Behind Caddy or Traefik, a gateway's death failed half of the requests that were sent after it](bugs/proxies-fail-after-gateway-dies.md)
- [Behind Caddy, a short pause of the only ready gateway failed requests with 504](bugs/caddy-read-fails-on-short-pause.md)
- [Behind Caddy, a write that may have applied got 503](bugs/caddy-503-for-a-sent-write.md)
- [Behind Caddy, an early refusal of a large body was often a broken connection](bugs/caddy-loses-early-answer.md)
- [Behind Caddy, pushes got 502 after a gateway's machine had come back](bugs/proxy-dead-kept-connections.md)
- [Behind Caddy, the first write that was given to a dead gateway got 502](bugs/caddy-first-post-to-dead-gateway.md)
- [Behind nginx, a dead gateway machine stalled every push](bugs/clients2-nginx-dead-machine.md)
- [Behind nginx, a DELETE that applied was answered 404](bugs/clients2-nginx-repeats-delete.md)
- [Behind nginx, a gateway that was cut off from the nodes failed a command now and then](bugs/nginx-keeps-cut-off-gateway.md)
- [Behind nginx, a gateway that was stopping never drained](bugs/nginx-stop-never-drains.md)
- [Behind nginx, API requests failed while one gateway was down or stopping](bugs/nginx-fails-api-requests.md)
- [Behind nginx, one hung gateway of two hung every push and fetch](bugs/nginx-hung-gateway.md)
- [Behind the manual's HAProxy, one bot took every gateway out of use](bugs/limits-haproxy-flood-takes-all-gateways.md)
- [Beside a rebuilt control, a restart waited for a member that was long dead](bugs/core2-rebuilt-control-believes-no-note.md)
- [Caddy and Traefik sent a write twice if it had an Idempotency-Key and no body](bugs/caddy-repeats-keyed-delete.md)
- [CI left tests out, and passed when it skipped a check](bugs/ci-could-not-fail.md)
- [Clones in an overload timed out, and were not told busy](bugs/limits-k51-checkouts-time-out.md)
- [Commands failed at random while one gateway stopped](bugs/commands-fail-on-stopping-gateway.md)
- [Commits from the future could outnumber a branch's names](bugs/future-dates-beyond-the-names.md)
- [Commits from the future stopped every landing once they were forced off](bugs/forge-future-dates-stop-all-landings.md)
- [Contents that Git could not afford made a repository unclonable](bugs/contents-make-a-repository-unclonable.md)
- [Control forgot a disk that was still a member](bugs/core-real-volume-forgotten.md)
- [Control had no majority for good after two members returned to their earlier folders](bugs/old-controls-cannot-follow-a-new-one.md)
- [Control panicked after one of its machines was put back](bugs/put-back-panics-control.md)
- [Control that was put back to before a switch dropped the calls that were handed over](bugs/put-back-control-drops-handed-over-calls.md)
- [Copying an unpublished fork marked the sound source as damaged](bugs/storage-fork-copy-false-damage.md)
- [Damage just after a large pack's check failed fetches for a while](bugs/checked-pack-is-trusted.md)
- [Damage that a snapshot met was ignored](bugs/storage-damage-met-by-snapshot-is-ignored.md)
- [Damage that Git does not notice gave wrong patches, blames and archives](bugs/valid-looking-damage-misleads-git.md)
- [Damage to the bundles of earlier states was never reported](bugs/operator-kept-bundles-unchecked.md)
- [Deleted and purged names slowed the scrub for good](bugs/storage-scrub-slowed-by-purged-names.md)
- [Deleting an absent branch waited 9 s for scripts that never run](bugs/public-hook-waits-for-no-event.md)
- [Direct posts got eight times a tenant's rate at each gateway](bugs/known-rate-passed-by-direct-posts.md)
- [Disks that filled under a push were called "not answering"](bugs/record-k13-inodes-told-not-answering.md)
- [During a forced restore, any admin's update passed every rule](bugs/operator-restore-lifts-rules.md)
- [During a switch a follower said that renamed repositories did not exist](bugs/regions-switch-hides-renamed.md)
- [During an upgrade, an empty mount point became the cluster's LFS store](bugs/lfs-upgrade-adopts-empty-mount-point.md)
- [Each `POST refs` with `from` kept a part of the spool](bugs/clients5-from-leaks-spool.md)
- [Each fork copied the files that a small push had edited](bugs/storage-fork-copies-edited-files.md)
- [Erase exited 0 for a folder that it had not searched](bugs/user-erase-searches-no-backup.md)
- [Erase missed the stages of unused names and of relatives](bugs/erase-misses-stages.md)
- [Every shallow clone by libgit2 failed](bugs/clients-libgit2-shallow-fails.md)
- [Fetches from a damaged pack of over 256 MB failed unnoticed](bugs/storage-k9-large-pack-fetch.md)
- [Fetches with extreme arguments were refused, where stock Git serves them](bugs/clients-extreme-fetch-arguments.md)
- [Files whose pointers came after a prune were never counted](bugs/tenants-own-admin-passes-bytes.md)
- [Finalizing a former primary dropped calls of the cluster's webhook](bugs/unsent-finalize-drops-cluster-calls.md)
- [Finalizing took point-in-time restores from a region that had once been promoted](bugs/copy3-finalize-resets-repositories.md)
- [Forks that were made at once could get a hidden LFS file](bugs/lfs-forks-at-once-get-hidden-files.md)
- [Forks were saved whole once their purged parent's name was used again](bugs/operator-forks-saved-whole-after-name-reuse.md)
- [Gaps that the fixes of level 14 left](bugs/gaps-left-by-the-fixes-of-level-14.md)
- [Git can take a node a quarter past its memory budget](bugs/git-passes-a-full-budget.md)
- [Git LFS failed over HTTPS, and sent the user's token in clear](bugs/user-lfs-fails-over-https.md)
- [Git LFS with the cluster's token went to the forge's public repository of that name](bugs/backup11-lfs-goes-to-public-names-server.md)
- [Going from five replicas to three could keep a dead member](bugs/shrink-keeps-dead-member.md)
- [HAProxy and Caddy served no stale read in an outage](bugs/clients2-proxy-blocks-stale-reads.md)
- [Hiding some tags kept the others from a clone of one branch](bugs/hidden-tags-hide-others.md)
- [In an overload, one paused node of three gave `no quorum`](bugs/stress-k40-pause-in-overload.md)
- [In an upgrade, a group that moved beside a dead node refused keyed writes](bugs/core6-upgrade-move-refuses-keys.md)
- [JGit could not follow a rename](bugs/hooks-jgit-cannot-follow-rename.md)
- [JGit's forbidden push was told `outcome unknown`, which showed that a hidden reference exists](bugs/forbidden-push-is-unknown.md)
- [JGit's push outside its prefixes was told `outcome unknown`](bugs/jgit-narrow-push-is-unknown.md)
- [Keys that crossed ahead of their writes outlast a snapshot that undoes those](bugs/regions-early-keys-outlast-put-back.md)
- [Lag and health were better than the truth](bugs/switch-follower-current-beside-outage.md)
- [Landings that were refused for the quota filled the nodes' disks](bugs/refused-landings-fill-disks.md)
- [Large push options stopped a repository's post-receive scripts for good](bugs/hooks-push-options-stop-post-receive.md)
- [Large pushes that waited for their check passed the budget of all three nodes](bugs/limits-waiting-pushes-pass-memory-budget.md)
- [Libgit2 could not take a large fetch](bugs/clients-libgit2-fetch-fails.md)
- [Listings and some tokens were not held to the rate](bugs/tenants-listings-pass-rate.md)
- [Listings that clients gave up on stayed in memory, uncounted](bugs/review-abandoned-listings-pass-cache-limit.md)
- [Locks took a tenant past its bytes, and nothing gave the room back](bugs/tenants-locks-pass-bytes.md)
- [nginx and HAProxy refused a long token](bugs/proxies-refuse-long-token.md)
- [nginx, Caddy and Traefik ran out of ports at a few hundred requests a second](bugs/proxies-run-out-of-ports.md)
- [No command could correct a follower's address of its primary](bugs/regions-primary-address-never-arrives.md)
- [No import could follow a source whose HEAD names a branch that it has deleted](bugs/user-reimport-after-head-renamed.md)
- [No run checked the files of a purged repository](bugs/operator-deleted-lfs-files-unchecked.md)
- [No webhook heard of a repository that a forced switch had lost whole](bugs/copy3-forced-switch-hides-lost-repository-from-webhook.md)
- [Nodes of two releases voted differently on a retry after 16 resets](bugs/geo11-mixed-nodes-vote-apart-on-old-key.md)
- [Nodes that had not all doubled served nothing without control](bugs/core2-half-doubled-without-control.md)
- [Nodes that wait after a restart were called busy](bugs/waiting-nodes-called-busy.md)
- [Old versions of pruned bundles stayed in a bucket for good](bugs/operator-pruned-versions-stay.md)
- [Once a skip was forgotten, a merge brought the reverted change back](bugs/forgotten-skip-returns.md)
- [Once the keys are retired, a removed follower can be forced, and stops the primary](bugs/last16-removed-follower-forgets-after-retirement.md)
- [One bad bit gave false 404s and wrong reads](bugs/storage2-one-bit-gives-false-404-and-wrong-reads.md)
- [One bad bit in an index gave a shallow fetch a wrong history](bugs/storage-index-bit-misleads-shallow-fetch.md)
- [One bad bit in an index had a node send another object](bugs/storage-index-bit-sends-other-object.md)
- [One bad bit of an index made a merge drop a change](bugs/storage2-index-bit-makes-merge-drop-change.md)
- [One bad bit on one replica lost a file on all three](bugs/packs-index-bit-spreads-to-all-replicas.md)
- [One bad byte in a fork's manifest cost it its earlier states](bugs/operator-fork-bit-drops-earlier-states.md)
- [One commit from the future, deep in a deleted branch, stopped landings there](bugs/store6-widened-dates-stop-landings-now.md)
- [One damaged replica made the API commit a wrong merge](bugs/storage2-damaged-replica-commits-wrong-merge.md)
- [One dead HTTP/2 connection to a webhook failed every call](bugs/webhook-dead-connection.md)
- [One family's check held up every repository in --follow](bugs/operator-follow-held-by-one-family.md)
- [One flipped bit in a manifest restored an empty repository](bugs/operator-manifest-bit-restores-empty.md)
- [One flipped bit in FORMAT or OWNER kept a node down, with a false reason](bugs/stamp-bit-stops-node.md)
- [One flipped bit in one control's database spreads to the whole cluster](bugs/control-bit-spreads.md)
- [One gateway's word gave up nodes that were running](bugs/one-gateway-calls-nodes-down.md)
- [One group without a quorum stops the backup of every repository, and the restore of any](bugs/one-group-stops-backup-and-restore.md)
- [One long history made every archive and merge `busy`](bugs/long-history-crowds-out-git.md)
- [One machine's wrong clock ended keys early and let expired tokens push](bugs/record10-one-fast-machine-ends-keys.md)
- [One node's fast clock, and a later refill, made a keyed write apply twice](bugs/fast-clock-refill-forgets-keys.md)
- [One old date made a small landing hold its branch for a minute](bugs/clients-old-date-stalls-merge-landing.md)
- [One push held all of a gateway's memory for requests](bugs/limits-one-push-takes-all-request-memory.md)
- [One push with Git LFS counted many times, and was cut off](bugs/public-lfs-push-cut-by-rate.md)
- [One reopening gave a reader of the feed many 410s](bugs/reopening-told-many-times.md)
- [One repository's rebased branches stalled the cluster's feed for all](bugs/forge-feed-stalled-by-rebases.md)
- [One repository's slow reads took every place for reads on a node](bugs/review-held-neighbours.md)
- [One run of 0.7.0 stopped the backups of renamed repositories](bugs/operator-old-tool-run-freezes-renamed.md)
- [One slow clock made every replica drop a new event, and the commit that it forced away](bugs/slow-clock-ends-history.md)
- [One stalled connection stopped a repository's copy for good](bugs/regions-stalled-pack-hangs-copy.md)
- [One tenant's waiting downloads got another's pushes refused](bugs/review-waiting-reads-refuse-neighbours.md)
- [One very large push took a small node's peers down, and stopped other repositories](bugs/largest-push-takes-peers-down.md)
- [One wrong clock ended the history of deletes and forced pushes](bugs/record-one-wrong-clock-purges-deleted.md)
- [One wrong clock in control let a machine that was put back lose a push](bugs/clock-revives-absence.md)
- [One wrong clock revoked tokens for good](bugs/record-one-wrong-clock-revokes-tokens.md)
- [Ordinary mistakes destroyed or skipped data](bugs/user-ordinary-mistakes.md)
- [Past capacity, requests timed out and were not told `busy`](bugs/overload-ends-in-timeouts.md)
- [Positions fall when a backup of another cluster is restored over a repository](bugs/positions-fall-after-failback.md)
- [Positions fall when a reopening's survivor is a machine that missed a failback](bugs/positions-fall-when-machine-missed-failback.md)
- [Positions fell after a forced failback](bugs/regions-forced-failback-no-reset.md)
- [Positions fell after a restore, a reopening and a second restore within 13 days](bugs/positions-fall-after-restore-and-reopening.md)
- [Positions fell at a failback after a handover that forgot two reopenings](bugs/failback-does-not-jump-after-handover.md)
- [Positions fell at a second failover](bugs/positions-fall-at-second-failover.md)
- [Positions fell between the upgrade and a group's first quorum](bugs/stale-position-after-upgrade.md)
- [Positions fell when a reopening's survivor missed a failback](bugs/positions-fall-after-missed-failback.md)
- [Protocol 2 opened with an object format that the repository no longer had](bugs/stress-clone-told-old-format.md)
- [Purging an old tombstone marks another cluster's live repository as deleted](bugs/old-tombstone-deletes-live-repo.md)
- [Pushes could use up a disk's inodes](bugs/core2-no-inodes.md)
- [Pushes over SSH took a gateway to five times its budget](bugs/limits-ssh-pushes-pass-memory-budget.md)
- [Pushes that had no quorum used up the memory of those that had](bugs/record-k17-sound-repositories-told-busy.md)
- [Quiet commands waited behind a flood that had been let into the line](bugs/overload-quiet-commands-wait-behind-flood.md)
- [Readers of events took nodes to ten times their budget](bugs/limits-event-readers-stop-nodes.md)
- [Readers that had caught up got 410 after a planned switch](bugs/regions-caught-up-cursor-gets-410.md)
- [Reads that only waited filled a node's memory](bugs/review-waiting-reads-pass-memory-budget.md)
- [Removing a node ended the wait for it](bugs/core-remove-ends-the-wait.md)
- [Reopening a follower silenced the primary's webhook](bugs/regions-follower-reopening-mutes-webhook.md)
- [Replacing a region's authority cut the regions apart at a later restart](bugs/regions5-new-authority-cuts-regions-later.md)
- [Replicas fell silent together while their databases compacted](bugs/refill-compaction-silences-node.md)
- [Replicas held pushes for a second as they completed a thin pack together](bugs/thin-packs-complete-together.md)
- [Requests were refused while a replica that had trailed a storm caught up](bugs/record-k20-slow-node-trails-landings.md)
- [Restoring an old snapshot of control deleted repositories](bugs/operator-old-snapshot-destroys.md)
- [Restrictions that had been put back were lifted again](bugs/late-unblock-and-undelete-apply-again.md)
- [Retiring a signing key made a removed follower forget its removal](bugs/last15-retired-key-erases-stored-removal.md)
- [Scripts did not see their repository's settings](bugs/public-hook-config-only-included.md)
- [Scripts that the import named were never run](bugs/user-hooks-that-import-names-never-run.md)
- [Six faults of LFS that the manual admitted](bugs/tenants-known-lfs-limits.md)
- [Slices showed hidden history to every reader](bugs/user-import-slices-show-hidden.md)
- [Slow clones passed the memory budget once the spools were full](bugs/limits-slow-clones-pass-memory-budget.md)
- [Small edits of a large file took a repository to six times its quota](bugs/storage-small-edits-pass-quota.md)
- [SSH could not reach a forge's name with a space](bugs/user-ssh-name-with-space.md)
- [Status called a large fleet healthy from a sample](bugs/status-sample.md)
- [Status counted repositories that served as unavailable](bugs/status-counts-serving-groups.md)
- [Status misreported the drain of a node that was cut off](bugs/drain-of-cut-off-node-misreported.md)
- [Steady uploads through one gateway starved those through a farther one](bugs/clients-near-gateway-starves-lfs-of-far-one.md)
- [Stock Git's memory is outside the node's budget](bugs/git-outside-the-budget.md)
- [Stopping a primary's gateway failed pushes that went through a follower](bugs/rivals-stopping-gateway-fails-passed-pushes.md)
- [Tenants' writes failed while the groups were doubled](bugs/record-doubling-refuses-tenants.md)
- [The answer to a leaked admin token left its holder admin](bugs/leak-outlives-retire.md)
- [The API answered HEAD with 405](bugs/api-refuses-head.md)
- [The API's bodies were outside the memory budget](bugs/review-api-bodies-outside-budget.md)
- [The body of an HTTP/1.0 request was served as another request](bugs/clients-http10-chunked-stays-open.md)
- [The check of a huge push could pause a node with its disk](bugs/huge-check-pauses-with-disk.md)
- [The cluster's feed skipped new pushes after a handover that forgot a reopening](bugs/feed-skips-after-handover.md)
- [The cluster's feed skipped pushes after a reopening](bugs/forge-feed-skips-after-reopen.md)
- [The cluster's feed stood still for a whole `wait` when its node was cut off from its peers](bugs/feed-stays-with-cut-off-node.md)
- [The cluster's post-receive webhook lost events without a call that said so](bugs/cluster-webhook-loses-events.md)
- [The cluster's webhook skipped calls that it was owed](bugs/cluster-webhook-skips-owed-calls.md)
- [The copy of a push that had been undone and replaced was told stale info](bugs/copy-told-stale-after-undo.md)
- [The create scope could free a name by renames, and put an unprotected fork there](bugs/tenants-fork-loses-first-name.md)
- [The delete of a branch stalled a replica that had restarted](bugs/store6-delete-stalls-restarted-replica.md)
- [The drain of a running node with a broken disk never ended](bugs/drain-of-broken-disk-never-ends.md)
- [The entries of a snapshot that was never installed could hide an idempotency key](bugs/uninstalled-history-hides-a-key.md)
- [The events of a restore's slices named hidden commits](bugs/restore-slices-show-hidden.md)
- [The files that a fork keeps from a purged parent count toward no tenant](bugs/inherited-lfs-files-count-for-nobody.md)
- [The first backup after a failback deleted the standby's earlier states](bugs/failback-expires-states.md)
- [The first push after a switch could not be undone by its time](bugs/regions2-first-push-after-switch-cannot-be-undone-by-time.md)
- [The first read of a long history passed the memory budget](bugs/first-read-of-long-history-passes-budget.md)
- [The folder beneath a mount point was filled, and then hidden](bugs/core-k3-late-volumes.md)
- [The gateway that turned stale reads off still serves one](bugs/stale-read-after-turning-off.md)
- [The history checker passed "not found" for an acknowledged commit](bugs/checker-passes-not-found.md)
- [The loss of one machine could make gateways refuse everything](bugs/election-ends-confirmed-rights.md)
- [The manual's merge queue could spin for ever](bugs/user-merge-queue-spins-for-ever.md)
- [The manual's rescue of an unsent fork destroyed hidden references](bugs/rivals-unsent-recipe-omits-hidden-refs.md)
- [The old owner cloned a transferred repository while it was restored](bugs/tenants-old-owner-reads-restore-stage.md)
- [The old owner read a transferred repository through its webhook](bugs/known-old-owner-reads-through-webhook.md)
- [The old owner read the new owner's LFS files after a purge](bugs/tenants-old-owner-reads-purged-lfs-files.md)
- [The operator's backups and hook scripts were on tenants' bills](bugs/user-backup-is-billed-to-tenants.md)
- [The README's test command failed](bugs/readme-test-command-fails.md)
- [The refusal of a forced-off commit advised a command that brought it back](bugs/clients2-advice-returns-secret.md)
- [The refusal of a push's copy hid that the push applied](bugs/refused-copy-of-applied-push.md)
- [The rescue of one unsent fork fetched and purged another](bugs/regions-unsent-fork-lost-behind-alias.md)
- [The restart of one control of three failed a revocation](bugs/control-restart-fails-revocation.md)
- [The retry of a keyed update with `from` did not get its first answer](bugs/clients-keyed-from-with-lfs-misses-first-answer.md)
- [The run after a killed one reported a lost file](bugs/operator-keep-deleted-fails-after-kill.md)
- [The run that asked for a lost manifest deleted the pool that it named](bugs/operator-pool-dropped-with-lost-manifest.md)
- [The scrub deleted replaced packs that a reader still held](bugs/scrub-sweeps-held-packs.md)
- [The slowest push at saturation had waited in the load generator](bugs/slowest-push-at-saturation.md)
- [The status page and `quorate status` said untrue things](bugs/status-wrong-statements.md)
- [The status page misdated an outage, and lost its last diagnosis](bugs/status-page-misdates-and-misleads.md)
- [The supplied nginx sent a write to control twice](bugs/nginx-repeats-control-write.md)
- [The test of allocations measured its own noise](bugs/cost-test-measured-noise.md)
- [The test of control's full quota failed by chance](bugs/quota-test-races-the-alarm.md)
- [The test of stalled pushers could take the place that it waited to see taken](bugs/stalled-pushers-test-held-the-last-place.md)
- [The tests of overload depended on what a pool held](bugs/admission-model-depends-on-pool.md)
- [The throttle delayed pushes, and took just as many](bugs/hot-throttle-only-delays.md)
- [The undo of a restore did not bring back a push that raced with it](bugs/operator-undo-position-misses-push.md)
- [The usual size check timed out on a fast-forward](bugs/public-hook-size-check-times-out.md)
- [Three sound members of five refused pushes](bugs/three-of-five-refuse.md)
- [Three valid options of a clone were refused](bugs/clients-refused-clone-options.md)
- [Through the API, a token limited to `refs/land` landed on any branch](bugs/api-landing-escapes-ref-limit.md)
- [Turning the cluster's webhook off just after a forced switch dropped its waiting calls](bugs/geo10-webhook-off-after-forced-switch-drops-calls.md)
- [Turning the cluster's webhook off lost the last moment's events](bugs/cluster-webhook-off-loses-events.md)
- [Two backups to one folder could destroy each other's work](bugs/backups-without-a-lock.md)
- [Two forks that named each other as parent stalled a refill](bugs/stress-fork-cycle-stalls-repair.md)
- [Two nodes with broken links stopped three sound ones](bugs/record-two-half-cut-nodes-of-five.md)
- [Two pages differed on when a new webhook holds](bugs/push-escapes-new-cluster-webhook.md)
- [Two stale replicas of five were given a group after a restore](bugs/repair3-two-of-five-recalled.md)
- [Two stalled disks of five stopped three sound replicas](bugs/record-two-stalled-disks-of-five.md)
- [Two wrong clocks ended an idempotency key early](bugs/two-clocks-end-a-key.md)
- [Undeletes took a tenant past its bytes without bound](bugs/tenants-undeleted-forks-pass-bytes.md)
- [Volumes that were all mounted late founded a new cluster](bugs/all-volumes-late-new-cluster.md)
- [With `http.userAgent` set, a push that applied was told that it had not](bugs/clients-copy-under-other-agent.md)
- [With `push.negotiate`, a valid landing got `missing necessary object`](bugs/negotiated-landing-missing-object.md)
- [With a node's cache full too, a stalled clone holds up equal ones](bugs/full-node-cache-ties-equal-clones.md)
- [With an etcd of the operator's own, a machine that was put back lost a push](bugs/own-etcd-put-back-loses-push.md)
- [With any three nodes down, every change of rights failed](bugs/three-nodes-down-fail-changes-of-rights.md)
- [With control and two of four nodes down, gateways refused everything](bugs/half-the-nodes-confirm-no-rights.md)
- [With control down, a first restore blocked its repository and then failed](bugs/restore-without-control-blocks.md)
- [With every queue full, a node could pass the least budget](bugs/node-can-pass-least-budget.md)
- [With few descriptors, idle connections locked everybody out](bugs/limits-few-descriptors-lock-all-out.md)
- [With five replicas, a reboot during the refill of two disks stalls it](bugs/two-refills-deadlock.md)
- [With five replicas, a silent peer's revocation was not waited for](bugs/last12-five-replicas-silent-peer-revoked-token-returns.md)
- [With hidden references, a post-receive script lacked a forced push's old value](bugs/hooks-hidden-refs-take-old-value-from-post-receive.md)
- [With hidden references, a reader's LFS download waited for a walk of the whole history](bugs/lfs-download-walks-whole-history.md)
- [With its last megabyte gone, a node settled no entry and took no purge](bugs/last-megabyte.md)
- [With landing on, each delete of a branch read 16,384 commits](bugs/landing3-each-delete-reads-16384-commits.md)
- [With landing on, the records of all deleted branches were in memory at once](bugs/landing2-deleted-branches-kept-for-good.md)
- [With lowered limits, a cluster cannot restore its own backup](bugs/restore-over-max-updates.md)
- [With nearly half of the nodes long dead, a power cut waits for an operator](bugs/record11-power-cut-beside-dead-nodes-refuses-all.md)
- [With read-only settings, volumes that were all late founded a new cluster](bugs/all-volumes-late-with-read-only-settings.md)
- [With several nodes to a machine, one wrong clock trimmed their history](bugs/record5-one-machines-clock-ends-history.md)
- [With the token in `http.extraHeader`, no LFS file passed nginx](bugs/public-lfs-extraheader-behind-nginx.md)
- [With trusted disks, an acknowledged push that lost was not kept aside](bugs/record5-trusted-disks-drop-recorded-push.md)
- [With trusted disks, nodes wait ten seconds for a disk that was emptied](bugs/trusted-disks-wait-for-an-emptied-one.md)
- [With two full disks of three, a refusal takes seconds](bugs/refusals-with-full-disks-are-slow.md)
- [With two full disks, a push could get no answer for as long as they stayed full](bugs/push-hangs-beside-two-full-disks.md)
- [With wrong dates, a landing's outcome depended on what a replica had cached](bugs/wrong-dates-split-a-landings-vote.md)

### Limits

No fix is possible for these. [Guarantees](../docs/guarantees.md#limits) states them.

- [A fork's writer can confirm a guess at a hidden file](bugs/fork-confirms-a-guess.md)
- [A long storm of landings outruns the fetches, and slows to under half](bugs/landing-storm-outruns-fetches.md)
- [A restore into a new cluster brings back SSH keys that were removed after the backup](bugs/restore-brings-back-removed-key.md)
- [Deleted data stays readable for a while](bugs/deleted-data-stays-readable.md)
- [Groups close when two refilled folders are swapped for their earlier ones](bugs/core-folders-swapped.md)

### Suspected, and not a bug

- [A seed reports a commit on a record that a disk has lost](bugs/seed-drops-a-record-between-moves.md)
- [Damage to the only copy of a recorded entry was thought to wedge a repository](bugs/only-copy-of-a-recorded-entry.md)
- [Git 2.39 hangs in a large push over HTTP/2](bugs/git-hangs-over-http2.md)
- [Some seeds end with a move that cannot finish](bugs/seeds-lose-a-majority-of-disks.md)
- [Three limits that were listed as faults](bugs/limits-that-are-no-bugs.md)

### Not reproduced

- [A seed says that a node does not count in a group, though all is well](bugs/seed-new-disk-does-not-count.md)
- [Four failures of older builds that were not seen again](bugs/stalls-not-seen-again.md)
- [Known faults that have no record of their own](bugs/known-faults-not-reached.md)
- [Suspected faults of storage that did not show](bugs/storage-leads-that-did-not-show.md)

## Decisions, audits and measurements

[experiments/](experiments) has the code of options that were measured.

- [A branch remembers each commit that a landing has consumed](landings-remember-exactly.md)
- [A busy repository with one replica down](one-replica-down.md)
- [A carried key counts only if the primary finds its state by id](carried-keys-count-by-id.md)
- [A change of the map costs its own size](fleet-cost.md)
- [A checkout costs its change](pool-of-checkouts.md)
- [A cursor names an entry](cursors-name-an-entry.md)
- [A failover takes a few round trips](quick-failover.md)
- [A fair queue on the loop, in place of admission](fair-queue.md)
- [A family's packs are checked once](checking-shared-packs.md)
- [A fleet that is short of processors must not make more work](fleet-start.md)
- [A follower copies states, and a promotion changes one row](followers.md)
- [A group keeps its short path while it moves](the-short-path-in-a-move.md)
- [A landing costs what it changes](landing-index.md)
- [A large repository is pruned on many cores](pruning-on-many-cores.md)
- [A leaf's purge searches nothing](fork-purges.md)
- [A lean path for a small push's objects](lean-objects.md)
- [A learner that cannot gain](a-learner-that-cannot-gain.md)
- [A node that returns compares what is recent, and begins slowly](catching-up-gently.md)
- [A plain push to the monorepo](plain-pushes.md)
- [A proxy keeps its connections under load](proxy-under-load.md)
- [A purge behind an entry that cannot be run](purge-past-an-entry.md)
- [A read passes an entry that is in flight](reads-pass-an-entry.md)
- [A refill copies batches, and a move secures a group at once](refill-in-batches.md)
- [A refill copies files](copying-files.md)
- [A refusal says only what is known](words-of-refusals.md)
- [A restore is built aside, and takes effect in one entry](replace-entry.md)
- [A seeded model test of the features together](model-test.md)
- [A small backup of a large repository, and what an import costs](backups-of-a-monorepo.md)
- [A step of recovery costs what it changes](cost-follows-the-change.md)
- [A suspected replica, and a forked one](suspected-replicas.md)
- [A volume is known by what is in the folder](volumes-by-content.md)
- [A write applies only to the state that its sender saw](late-writes.md)
- [Advertisements](advertisements.md)
- [All the work on sharing together, against 0.7.0](sharing-against-0.7.0.md)
- [An absence is a note that the group keeps](notes-of-absence.md)
- [An audit of the gateway, the API and the read path](audit-gateway.md)
- [An audit of the store and the protocol](audit-storage.md)
- [An idle process](idle.md)
- [An index for each pack, in place of Git's bitmaps](reachability-indexes.md)
- [An operator's last choice stands](forced-terms.md)
- [An outside check of the speed work](outside-check-of-the-speed-work.md)
- [Answering 300 racers](rivals.md)
- [Attributes, names and memory in the contents API](gits-answers.md)
- [Background work gives way, and a busy node is not slow](background-work.md)
- [Background work on a node that gets less than its cores](background-floors.md)
- [Backups in buckets, shared between forks, and continuous](backups-in-buckets.md)
- [Backups on Ceph, MinIO and disks that ignore case](stores-and-disks-for-backups.md)
- [Benchmarks of sharing and overload](benchmarks-of-sharing.md)
- [Bulk streams](bulk-streams.md)
- [Carrying messages between processes](transport.md)
- [Catching up in spans](catching-up-in-spans.md)
- [Changes of rights](changes-of-rights.md)
- [Checking the objects of a push](object-checks.md)
- [Content that stock Git cannot read, or cannot afford](stored-content.md)
- [Control's data proves itself](control-proves-itself.md)
- [Deleting the files of Git LFS](deleting-lfs-files.md)
- [Does capacity grow with machines?](capacity-of-a-fleet.md)
- [Doubling the groups](doubling-groups.md)
- [Dropping the levels before 12](drop-earlier-levels.md)
- [Every request has a deadline](deadlines.md)
- [Failed fsyncs, damaged packs and full disks](damage-and-space.md)
- [Fault runs](fault-runs.md)
- [Few partners](few-partners.md)
- [Five doubts about what regions and feeds promise](promises-of-regions-and-feeds.md)
- [Folding into thin packs, or into whole ones](thin-folds.md)
- [Giving a hook script a repository without keeping one](hook-scripts.md)
- [Groups are placed by count, and disks are relieved by bytes](placing-by-bytes.md)
- [How the log writes](log.md)
- [How the protocol's code runs](events.md)
- [Idle processors buy shorter waits](eager-runners.md)
- [Inspecting and limiting a push](inspecting-a-push.md)
- [Keeping customers' LFS files apart](lfs-between-customers.md)
- [Knowing which processes run](local-processes.md)
- [Landing](landing.md)
- [Learners in a move, and the operator's choice at a reopening](moves-and-reopening.md)
- [Many references in one push](many-references.md)
- [Members take over before a push needs it](taking-over-ahead.md)
- [Memory is charged at the entrance](memory-at-the-entrance.md)
- [Moves and returns give way to pushes](giving-way.md)
- [Names in the tools](names-in-the-tools.md)
- [One account of what is unavailable](one-account-of-availability.md)
- [One entry in flight, or a pipeline](entries-in-flight.md)
- [One feed for the whole cluster](cluster-feed.md)
- [One ledger for a tenant's bytes, and one count for a command](tenants-ledger-and-rate.md)
- [One level, raised by an operator](rolling-upgrades.md)
- [One line in front of the parser](one-line.md)
- [One loop, or elastic threads](one-loop.md)
- [One path for large reads](reads.md)
- [One record for each request at the gateway](gateway-records.md)
- [One rule for typed lists](typed-lists.md)
- [Only the member that was away compares](who-compares.md)
- [Placement, and what control stores](placement.md)
- [Positions are stored, and a reset is an entry](stored-positions.md)
- [Post-receive webhooks, import and backup](webhooks-and-backup.md)
- [Promises that the manual had weakened, and its contradictions](weakened-promises.md)
- [Proof for deleting an LFS file](proof-for-deleting-lfs-files.md)
- [Pushes that paid for the history](pushes-and-long-histories.md)
- [Quiet repositories pass a flood at the nodes too](quiet-passes-the-flood.md)
- [Quotas](quotas.md)
- [Reading and writing contents without a second copy](read-api.md)
- [Reading packs by system calls, or mapping them](read-packs.md)
- [Reading packs: go-git or a lean reader](pack-reader.md)
- [Reading the code against Git's](audit-git.md)
- [Reads give way to pushes, and tenants share first](reads-give-way.md)
- [Reads of a monorepo that paid for its size](reads-of-a-monorepo.md)
- [Real Git against a cluster](real-git.md)
- [Recovery after a restart](recovery-after-a-restart.md)
- [References in memory, or read from Pebble](references-in-pebble.md)
- [Refusing at the door](refusing-at-the-door.md)
- [Rejoining a storm](rejoining-a-storm.md)
- [Renames: one row decides, and a gateway guesses](renames.md)
- [Restoring forks](restoring-forks.md)
- [Revocations that go away, and cost the same at any number](revocations.md)
- [Rights only grow](rights-only-grow.md)
- [Rounds on the main job](speed.md)
- [Running hook scripts in whole mirrors](hook-mirrors.md)
- [Scheduling long work](long-work.md)
- [Serving an overload](serving-an-overload.md)
- [Sharing a gateway and a node](admission.md)
- [Silence closes nothing, and a node reports its own trouble](silence-and-trouble.md)
- [Slow nodes](slow-nodes.md)
- [Small reads that paid for Git, or for a cold replica](small-reads-without-git.md)
- [Streaming large pushes](streaming-pushes.md)
- [Tables and files in the tools](tables-and-files-in-the-tools.md)
- [Tenants: limits and usage without a stored total](tenants.md)
- [Terms by ancestry](terms-by-ancestry.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [Tests that had been loosened, and tests that judged a time](loosened-tests.md)
- [The capacity of one machine](capacity.md)
- [The code against Pebble, etcd and gRPC](audit-libraries.md)
- [The cost of a change of the map](cost-of-a-map-change.md)
- [The disk's probe and the space meter believed the filesystem](filesystems-answer-from-memory.md)
- [The feed at a fleet's scale](feed-at-scale.md)
- [The figures of 0.8.0](figures-of-0.8.0.md)
- [The first version's published figures](first-figures.md)
- [The fleet as first measured](fleet-first-figures.md)
- [The fleet at `7eb7592`](fleet-second-figures.md)
- [The fleet under change](fleet-under-change.md)
- [The gate counts its places at each node](places-at-each-node.md)
- [The gateway on the loop](gateway-on-the-loop.md)
- [The identity of an LFS store](lfs-store-identity.md)
- [The manual's figures before 0.8.0](figures-before-0.8.0.md)
- [The monorepo under load](monorepo-workload.md)
- [The node's calm path](node-calm-path.md)
- [The peak on one machine](the-peak.md)
- [The server signs its commits](signing.md)
- [The simulator](simulator.md)
- [The speed of an import](import-speed.md)
- [The steady state](steady-state.md)
- [These decisions stand.](forks.md)
- [This decision stands until the maintenance scheduler is replaced, which must keep its rules.](erase-always-ends.md)
- [This decision stands.](deleted-commits.md)
- [This decision was [reversed](bugs/status-sample.md): `status` had 64 nodes compare themselves, and asked another only if there was a reason to doubt it.](status.md)
- [Undoing and auditing](undoing-and-auditing.md)
- [Voting and recording in one round](one-round.md)
- [Voting before the lock](pre-lock-voting.md)
- [What a busy process lost its time to](lean-requests.md)
- [What a flood costs](what-a-flood-costs.md)
- [What a push waits for during a refill or a drain](moves-beside-pushes.md)
- [What a reader may reach, from the indexes](what-a-reader-may-reach.md)
- [What an idle fleet costs control](idle-control.md)
- [What an operator on call is shown](on-call.md)
- [What each earlier release changed](releases.md)
- [What fills a node's heap, and what a collection costs](resting-repositories.md)
- [What gave at fleet size](fleet.md)
- [What the fixes cost a push](cost-of-the-fixes.md)
- [What the fixes of level 10 cost](cost-of-level-10.md)
- [What the fixes of level 11 cost](cost-of-level-11.md)
- [What the fixes of level 12 cost](cost-of-level-12.md)
- [What the fixes of level 14 cost](cost-of-level-14.md)
- [What the fixes of level 9 cost a push](cost-of-level-9.md)
- [What the store does for a small push, around its check](lean-store.md)
- [What the work on recovery gained and cost](cost-of-the-work-on-recovery.md)
- [When a follower's checkpoint counts](follower-epochs.md)
- [Where a feature keeps its rows, and Git LFS as the first user](tables.md)
- [Where a push waits, and what limits a saturated node](where-a-push-waits.md)
- [Where a push's time goes, at full size](where-the-time-goes.md)
- [Where recent objects live](recent-objects.md)
- [Which disk is believed](which-disk-is-believed.md)
- [Which of the operator's Git configuration an import uses](import-configuration.md)
- [Whose time a clone takes](clone-speed.md)
