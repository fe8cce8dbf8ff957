# What each earlier release changed

[The changelog](../CHANGELOG.md) has each release's upgrade steps, and what its users would notice. This page has the rest, as it was written at the time:
every fix, what the fixes cost, and the versions of the formats.

## 0.7.0 (`6adb15dc`)

### Fixed

Regions, webhooks and backups:

- A follower with a shorter `history` destroyed deleted repositories early, and a planned switch spread that.
- An old primary that had removed its successor served on. A removed follower forgot that in a restart. Two gateways could make the same unsent fork twice.
- After a failback, landing went by landings that a forced switch had lost, and an old cursor of the cluster's feed passed over deletes and purges.
- An idempotency key ended after 16 resets, or gave a wrong position after 33. After a primary was put back, a retry could be told of a lost write, or apply twice. [One such case](bugs/regions-early-keys-outlast-put-back.md) is left.
- The cluster's webhook lost owed calls if a planned switch or its turning off came just after a forced switch, or in a switch to a region whose clock was behind.
- A backup through a follower kept the primary's purged unsent fork. `export` could not write a deleted repository.
- A forced promotion that succeeded could report an unknown outcome. A follower could pass a push on to the repository that had just taken its name.
- Backups, restores and copies between regions held all records of deleted branches in memory. A restore of over 8 MiB of them could let a forced-off commit land, and a lost `.landings` file blocked a restore.

Nodes, gateways and control:

- With one wrong clock, a wrong `nodes trust` lost a push and kept no copy. A wrong clock could also end keys early, let expired tokens push, or keep a deleted repository past `history`.
- A revoked token could work again after a machine was put back or refilled while the revocation's other holders were down. After a power cut, drained nodes or lost groups could leave the gateways unable to tell who has access, whatever was trusted.
- `/readyz`, and a primary's status of its follower, passed while groups were closed or waiting.
- A hung spool disk stopped small pushes too, and `status` passed.
- A purge did not free a full disk if the name was created again. A snapshot's references were written whether or not they fitted, and a failed one could hide a key.
- The first read of a long history could take a node past `memory_bytes`.

Clients:

- Pushers sent a branch's history again after somebody's `git pull` from far behind, and `from` sent a merged branch again.
- With a forge, Git and Git LFS could take one name for two repositories.

### Costs

- If nearly half of the nodes are down and hold no group, and another restarts while control is down or restarts too, gateways refuse until one of those returns or is removed, or `nodes trust` ends the wait.
- `nodes trust` and `--trust-disks` end a wait for rights too. If the word is wrong, a revoked right works until a node that has the revocation returns.
- A primary's gateway starts two seconds later while a removed region's address is down. It serves nothing while such a region answers as the primary of a later term.
- A follower that is cut off keeps its deleted repositories. Under a primary on `23265a47` or earlier, one that lags makes more needless unsent forks.
- After a merge that has a branch's former tip as its second parent, a push's advertisement names up to twice as many older commits.
- A repository with lost landings has all of its rows copied again.
- A gateway that is probed asks each node once a second, and 50 a second at most. One whose spool has hung for 20 s refuses large pushes.

## 0.6.3 (`bbd1f11f`)

### Fixed

Regions, webhooks and backups:

- A follower could overwrite a push that its primary had lost to a snapshot, and make no unsent fork. One that only lagged in an upgrade made a needless fork.
- A backup could destroy a push that came during its last save and that a forced switch then lost. Backups passed over unsent forks, and over the lost folder of a repository that never crossed.
- The cluster's webhook skipped owed calls when control lost data, when commands that turned it off and on overlapped, or in a forced switch while it was off.
- A planned switch went ahead to a follower whose groups took no writes, or that was being removed. A forced switch undid a `regions remove`.
- `export` took a cut-off follower's word that a replica was current.

Nodes and control:

- A push that followed `nodes trust` was not kept aside if control and a disk were put back together.
- A coordinator with a broken link did not give way while its own replica was behind.
- A purge did not free a full disk that had missed many entries, or it reported lost pushes. That disk's short history could spread, and `ok-to-stop` ignored it.
- A trim beside a repair could make a used idempotency key pass for unused.
- A control that died in its first start never served. A doubling failed the clones and large pushes that were under way.
- Quiet repositories waited behind a wide flood from their own subject.

Landing and reads:

- A wrongly dated commit deep in a deleted branch could land again. Landings were refused as too old after somebody pushed a `git pull` from far behind.
- A forced push, a delete or a refill could take a node past `memory_bytes`. One long history could make all archives and merges `busy`.
- Damage could hide a rename from a blame. A first-parent log could list a merge that Git leaves out, and `--filter=tree:0` sent extra objects.
- An update with `from` brought commits that its target had, and could be refused for their size or the quota.

### Costs

- At ten times its capacity, a cluster serves less of a flood and takes [about a second to refuse](cost-of-level-11.md) the slowest of the rest.
- With landing on, the first delete of a long branch waits for an index of its history: 8 s for 700,000 commits.
- A follower stores about 20 bytes more for each of the primary's entries. One that lags where the primary has no such record may make a needless unsent fork.
- After control loses data, the cluster's webhook may get the kept history again.
- A blame loads the commit-graph. `backup --follow` spends up to 1% of its time listing repositories.
- A full disk keeps only 256 KiB of the entries that it skips to reach a purge or a prune, and counts as stale until it has the rest.

## 0.6.2 (`23265a47`)

### Fixed

Nodes and control:

- After control was put back to before a doubling, repositories could get 404 and be created again. After it was put back to before a rebuild, no group moved.
- A push that a trusted disk had lost could vanish with no copy or alarm: with `--trust-disks`, after an absence of more than `history`, or in a group that had once been reopened.
- After a doubling, a second reopening could start empty beside old disks that had everything.
- A cursor at a position that a handover had given to another push got no 410.
- With several nodes to a machine, one wrong clock trimmed their history.
- Pushes and reads were refused while a replica that a majority needed was catching up. A long push was told `no quorum` if its coordinator changed twice.
- Beside a rebuilt control, a restart waited for a node that was long dead. A returning node waited for its turn beside a paused peer.
- A doubling refused listings and the feed, and a node's restart ended a webhook's access to its push.
- An overload could outlast its load, refuse quiet repositories and admins, and take seconds to replace a paused node.

Regions, feeds and keys:

- A keyed retry could apply twice after an upgrade and a switch, or be judged afresh beside replicas that had just been refilled.
- A lost push that undid an earlier one got no unsent fork. `regions unsent` listed the wrong pushes.
- No webhook heard of a repository that a forced switch lost whole. Finalizing a former primary dropped the calls that it owed.
- A prune that had never crossed made backups and followers destroy history after a failback.
- One disk's wrong clock could end a young cursor of the feed.
- `renew --authority` cut other regions off at their next connection. A primary could yield to a follower that it did not reach.

Backups and erasure:

- `backup --quick` and `--follow` listed states that Git had not checked. A lost `@repositories.json` could hide a lost folder.
- Two switches between runs made a backup drop the pushes that the first had lost.
- `repo erase` passed over removed nodes.

Landing and storage:

- Commits dated in the future could land again after many were forced off, or stop a branch's landings. What was forced off before level 10 stays as it was recorded.
- A landing from over 50,000 commits behind held up its branch for tens of seconds before it was refused.
- Damage that Git does not notice could give a wrong patch, blame or archive. `verify` called sound replicas damaged. An export could have deltas before their bases.
- An idle gateway told a large `POST commits`, or a `from` with many updates, `busy` on every retry. Each `from` could keep a part of its spool for good.
- Stock Git could take a node a quarter past `memory_bytes`. A stalled clone held up equal ones at a node whose cache was full.

### Costs

- A plain push costs no more than before. At ten times its capacity a cluster [serves about half as much](cost-of-level-10.md) as it did.
- A request may wait a minute for a replica that is catching up. A large push that loses its quorum may take 30 s to hear so, and not 5. Requests wait longer in a mild overload.
- With `--trust-disks`, a node that returns late from a power cut may keep aside a push that was never acknowledged. `status` fails until you delete that folder.
- Keyed writes get 503 while a majority's histories are short, for 30 hours at most.
- A read or merge that runs Git checks what Git has read. Small patches in a large repository took 2.5 times as long, in one trial. A node whose heap fills its budget runs no Git.
- A second gateway gets a shared pack only once it is whole. One that does not fit a node's cache is made for each stream.
- `backup --quick` reads each repository that has changed. `--follow` keeps busy ones unbundled, in up to half of the free space of `$TMPDIR`.
- A landing of a commit that the branch has had for over 50,000 commits is refused, unless a landing brought it. So is a fast-forward of over 50,000 commits that are dated before the branch's last 1,000.

### Formats

- Level 10. Data and backups of every earlier release open as they are.

## 0.6.1 (`b598997d`)

### Fixed

Packs and storage:

- One bad bit in a pack or its index could spread to every replica, send another object, give a false 404 or a wrong blame, or make the API commit a wrong merge.
- Git 2.39, libgit2 and isomorphic-git could not take some large fetches and clones, nor libgit2 any shallow one.
- `--shallow-exclude` failed if the branch moved, and some extreme arguments of a fetch were refused.
- A prune failed large pushes, called sound replicas damaged, and multiplied large files. A fork copied files that a small push had edited.
- Small edits of a large file could pass the quota many times over. A nearly full disk stopped `verify`, and a fork's prune.
- Large files, long shallow histories and far fast-forwards took a node past `memory_bytes`. A stalled read could stop a whole node.

Landing:

- A landing could be acknowledged without its change, after an amended copy of the commit or a patch that only looked alike.
- A commit with a wrong date could land again after it was forced off, or stop all landings on its branch. The known issues have what is left of that.
- A push that rewrote many branches could hang for minutes. An advertisement could name commits that had been forced off.

Regions:

- A region could overwrite or purge the last copy of acknowledged pushes. It now makes an unsent fork unless it has proof that the primary has them.
- A former primary could serve and take pushes beside its successor.
- A planned switch could undo a change of rights, drop owed webhook calls, apply a keyed retry twice, or stop both regions.
- Positions could fall or repeat across a switch, and a webhook could be sent old history.
- A follower could name an old object format, say `not our ref` or "blocked" wrongly, serve a deleted commit, or let a held request outlive a revocation.
- A follower's gateway could crash on an upload, send a purge twice, or deliver a cut download as whole. A prefix follower did not pass on Git LFS.
- `status`, `promote`, the page and the metrics could show a lag or a health that was better than the truth.
- A follower could stop for good on a stalled or large copy, a primary's new address, many rights, or an outage of its own control.

Backups and imports:

- A backup could delete what a fork needs, or list a state that could not be restored. The next run mends or names such states, and `restore` reads the bundles that Git 2.39 refused.
- After a failed read, `restore` could take a repository that was not selected. A proxy's 404 was taken for a deletion.
- `backup --follow` could say "up to date" beside a group that was down or a missing bundle. The feed's pages now have `incomplete`.
- Old versions of pruned bundles could stay in a bucket. A run that was killed could fail every later one.
- Through a follower, `backup` and `repo erase` missed repositories. `export` confirmed an unfinished copy.
- `import` lost an empty source's object format, and skipped nested repositories and unreadable references.

Nodes and gateways:

- Three sound replicas of five could refuse pushes beside two with stalled or full disks, broken links or a lost pack.
- A restart could wait for an operator after a silent death, a full state folder or a failing peer's brief return. A restart during the founding closed every group.
- A member of control that was paused while another was put back could make `status` and changes of the map hang.
- Disks that filled under a push were called "not answering". Pushes that had no quorum could use up a gateway's memory.
- A disk that hung outside the log, or under the state folder, went unnoticed. A replica behind a slow link never caught up.
- A doubling refused requests, needed control to reach every process, and could pass for a reopening. After any reopening, every old disk was set aside.
- The API's bodies, abandoned listings and a hung spool could take a gateway far past `memory_bytes`. A stalled clone held up equal ones.
- A process ended when the reader of its log went away, or when its data folder linked into a missing volume.
- With `http.userAgent` set, a push that had applied could be told that it had not. Some tokens could not list their own repositories.

### Costs

- A plain push costs [no more than before](cost-of-level-9.md), within the noise.
- Refills and moves hash every object that they receive. The API's commits and merges are computed on two replicas, and with one node down, two whose Gits merge differently give 503.
- A small edit of a large file needs room for that file in the quota. `repo erase` waits for large pushes in flight.
- Under `landing_strict`, or for a file with `-merge`, `-diff` or a driver, a commit whose patch looks like one on the branch is refused unless merging it changes nothing. Until level 9, so is any first landing that would change nothing.
- `promote --accept-loss` takes 7.5 s longer, and a planned switch is called off after 20 s. A primary's gateway that starts while a follower is down is ready 2 s later.
- A fetch at a follower takes three round trips to the primary, and not two. A follower also stores keyed answers and owed events. After a forced switch, the cluster's webhook gets `lost_through` for every repository.
- With landing on, deleting a branch reads 256 commits, and not 33. Deleting the default one, `main` or `master` reads its whole history.
- A backup unbundles each repository that has changed.
- Any API request with a body can be told `busy`, and a follower passes a body on only once it has all of it.

### Formats

- Level 9. Data and backups of every earlier release open as they are.

## 0.6.0 (`5331d214`)

Changes since `c4598b86`.

### Added

- `quorate bench monorepo --scale` generates a monorepo with years of history. In its JSON report, `clones` replaces `landing.clone_ms`.
- A push from a terminal that had to read over 2 MiB of references prints how to [narrow them](../docs/git.md#narrow-advertisements).
- [Followers](../docs/regions.md): `up --follow` and `init --follow` make a cluster that copies another, serves current reads and passes writes on. `quorate promote` makes it the primary. They need level 8.
- `quorate control set --groups` [doubles the groups](../docs/placement.md#doubling-the-groups) of a cluster that has outgrown them.
- `backup`, `restore`, `repo restore` and `repo erase` take [`s3://BUCKET/PATH`](../docs/backup.md#buckets). A restore may now run beside a backup.
- [`backup --follow`](../docs/backup.md#following-the-cluster) keeps a backup within seconds of the cluster. A script that reads its bundles with Git needs [the new loop](../docs/backup.md#the-files).
- From level 8, forks share their parent's bundles in a backup, so copy a family's folders together. One `backup --full` makes the forks in an older backup share. Earlier releases cannot read such a backup.

### Fixed

- Moves and repairs give way to pushes, and [many nodes that start together take turns](../docs/placement.md#changing-nodes). A drain, or a zone's return, may take longer under load.
- A large fleet that is short of processors no longer keeps itself and control busy.
- A push of 100,000 references holds up small pushes to other branches for about 0.2 s, and no longer for seconds.
- A push waits less for the disk, as the log [writes zeros ahead of itself](../docs/storage.md#writes). Nodes no longer use io_uring, so they run the same in containers that refuse it.
- A push beside two full disks is told `no quorum` and the full nodes' names, and no longer `busy`.
- An [overloaded gateway](../docs/scheduling.md#overload) kept thousands of calls waiting, and refused quiet repositories after any hiccup. It also serves a larger burst whole.
- A [landing from far behind](../docs/landing.md#landing-from-far-behind) took many seconds, and held up its branch. A replica that fell behind a storm of landings did not catch up.
- Until level 8, a commit that is dated before its parent can make a landing leave out a change that was made again on purpose.
- A crowd of clients no longer gets `no quorum` from a repository with many references, just after a gateway has started.
- A repair no longer leaves a node with the same pack twice, and a damaged repository needs no new room for what its fork shares.
- A node that crashed just after a move waited for a member that had long been dead.
- A clone of one branch gets its annotated tags when `hidden_from_fetch` covers other tags.
- Reads of a busy repository no longer wait for the push in flight, and a command over SSH takes about a third of the time.

### Costs

- At half load a push takes about half as long, and a quarter more processor time. The log's bytes are written twice.
- Members that fail together are declared absent over some seconds, and a node that restarts before then waits for them.

## 0.5.0 (`c4598b86`)

Changes since `29f95cc`.

### Added

- Several readers can share the cluster's feed, [a shard each](../docs/events.md#shards).
- Maintenance [costs what is new](../docs/storage.md#maintenance): small pushes keep their deltas, packs are merged geometrically, and an import needs no repack. Nodes [make clones themselves](../docs/storage.md#clones). After the upgrade, a large repository's clones are slower until each replica has indexed its packs, which its first clone starts.
- Stock Git's memory counts in a node's [`memory_bytes`](../docs/configuration.md#memory-and-cores). Raise that if you had set it low, and blame or archive very large files.
- A killed or paused node is [noticed](../docs/slow-nodes.md) in about 15 ms. The default of `health.overdue_after` is 6 ms, so remove the old 20 ms if your configuration sets it.
- Later releases can be [rolled in one machine at a time](../docs/operations.md#upgrade), and rolled back until `quorate control finalize`.
- `quorate ok-to-stop` says whether a machine or a zone may be stopped now. A stopping node finishes its clones, a control gives up its lead, and a gateway waits a minute for the fetches of libraries and proxies.
- With `--trust-disks`, every majority [serves again by itself](../docs/runbooks.md#a-power-cut) after a power cut that leaves a machine dead. Without it, `nodes trust --waiting` ends every wait in one command.
- A branch [remembers every commit](../docs/landing.md#what-a-landing-gives) that a landing has replayed or left out, and not only the last 256. A landing that is sent again gets its first answer however old it is.
- The server [signs the commits](../docs/signing.md) of landings and of the API, in repositories with `sign_commits` on. `quorate signing-key` prints and rotates the key.
- `status` and its page show each process's version, mark a running node of another wire version as `incompatible` and not as down, and name the nodes that wait or are being refilled. The metric `quorate_control_overdue` counts failing repairs and late maintenance.
- Control [moves groups off a disk](../docs/placement.md#full-disks) that is over 80% full, and `status` says when the fleet will run out of space.
- `init --planned-nodes` chooses the number of groups for a fleet of over 2,300 nodes.

### Fixed

- **Overload.** A broad overload made every request wait for seconds, and a machine that stalled was told `busy` far below its capacity. A gateway now [refuses only in an overload](../docs/scheduling.md#overload), at once, and only the busiest askers. Those refusals are counted in the metrics, and most have no line in the access log. A starved gateway fails `/readyz`.
- **Restarts.** Nodes waited for one that was known to be dead, after restarts that overlapped, after a node was added, or after a single control restarted. A move stalled if its new member restarted, or after two claims had crossed.
- **Control.** A flipped bit in its database spread to every process, and could revive a retired key. A control with its folder from before a rebuild split control, or stopped it.
- **Secrecy.** A revoked token or a removed SSH key could return after control lost data, after a machine was put back, or through a standby. A leaked admin token could read the new signing key from `control snapshot`.
- **Backups and restores.** One group without a quorum stopped the backup of all. A restore could bring back a purged repository, undo a change of settings, or fail at the cluster's own limits. Positions could fall after a reopening.
- **Landing.** A merge commit could pass a webhook that refuses unsigned commits. Some characters of legacy encodings differed from Git's.
- **Refills and moves** [copy pack files](../docs/storage.md#copies), where they packed and checked every object again. Pushes are no longer slowed for a replica that is being copied.
- **Forks.** Purging some forks of a large family gave new ones `no quorum`.
- **Hangs.** A push could hang beside two full or stalled disks. A replica stayed stale while it replayed far landings, and one that took most of its disk was not repaired.
- **Volumes and filesystems.** A node filled a mount point whose volume was covered, and waited beside its own data after a change of sandbox. A flipped bit in `FORMAT` or `OWNER` kept it down. On btrfs a hung disk hung clones, and pushes took the reserve.
- **Monitoring.** Control's metrics said 0 unavailable while restarted nodes waited, and no alert fired for a repair that kept failing. The page could show an old survey as new, and did not fit a phone.
- Turning the cluster's post-receive webhook off lost the events of the last moment.
- A fetch by id was told `not our ref` if the one replica that had the commit was slow.
- **Large fleets.** Every node went through the whole map at each move, and control's load followed the pushes.

### Costs

- The log [syncs by io_uring](../docs/storage.md#writes), and no longer by Linux's AIO, so a killed node's connections end in about 25 ms and not 100. In a container that refuses io_uring, a busy node takes a tenth to a fifth more processor time.
- Each commit that lands takes about 110 bytes on each replica for good, and a backup keeps them in `.landings` files.
- Behind the supplied proxies each request takes one more round trip.
- A 404 for a full object id takes a search of the history: 0.3 s on Git's own.
- A node takes 250 ms longer to stop.
- In a cluster of 40 nodes or more, control [misses a busy node later](../docs/placement.md#changing-nodes), by up to a second for every 40 nodes. Failover is not affected.

### Formats

| Format | Version |
|---|---|
| [Level](../docs/architecture.md#changing-a-format) of messages and checking rules | 7. The first start finalizes it by itself |
| Saved maps and control's snapshots | 2, which takes less than half the room in a large fleet |
| A node's data folder | 2, with Pebble's format 24. It gains checksums in `FORMAT` and `OWNER`, and the file `STARTS` |
| State folders | A node's gains the file `notes`, and no longer uses `withdrawals`. A gateway's gains `watermarks` |
| Control's values in etcd | Each has a checksum, which earlier releases cannot read. The first start adds it to their rows |
| A backup's layout | 2. It gains `.landings` files |
| HTTP API | `/api/v1` |

## 0.4.0 (`29f95cc`)

Changes since `5379423`.

### Fixed

[The journal](README.md#bugs) has each bug, with its cause, its test and what the fix costs.

- **Lost pushes.** An acknowledged push could be lost when a whole machine was put back, a volume was mounted late, an awaited node was removed, or an old snapshot of control was restored. What a wrong `nodes trust` loses is now kept and named. One wrong clock could drop events and forced-away commits early. So could one to a group that a node joined after its machine was snapshotted, with an etcd of your own, or when every volume was mounted late.
- **Repair.** It dropped commits that only the history kept, and never ended for some damaged replicas and forks. Damage could give a wrong size, or fail fetches unnoticed. One peer's long and different history could replace a replica's own. A replica was shown as current before that was on its disk. A repository that Git could not pack was neither repaired nor moved.
- **Backups.** Damaged or missing manifests and earlier bundles went unnoticed, one flipped bit restored an empty repository, and two runs or a renamed manifest could destroy bundles. `export` failed on a read-only disk. A failback deleted the standby's earlier states, and left live repositories marked as deleted.
- **Restores and imports.** An import after a restore undid people's pushes, and one of a folder missed or doubled repositories behind links. A restore could take the wrong state for a time, use positions again, let others' writes pass the rules, and forget what was forced off. Positions fell after failovers and reopenings, and a concurrent change of settings was undone.
- **Landing** could bring back a commit that was reverted or forced off, or put one on the branch twice.
- **Wrong answers.** A push that applied could be told `stale info`, and a gateway with an old map gave a wrong list of repositories. An undelete or a wrong clock ended idempotency keys. Two damaged nodes of a moving group could confirm wrong references. A purge that was told `no quorum` could have given up objects. Some valid pushes, clones and API requests were refused, such as a landing with `push.negotiate` and a clone of contents that Git could not afford, and `--shallow-exclude` sent too much. A merge replaced an annotated tag, `compare` took another base than Git, and proxies repeated a keyed delete or hid a cut answer.
- **Secrecy.** A gateway that was cut off, or whose control was restored, honoured revoked tokens, and a misplaced token was shown to the forge. Hidden or deleted commits showed through slices, haves and the read lease. A webhook's token read a blocked repository. `erase` could exit 0 while a copy remained. A page for a pre-receive webhook could skip commits, a landing through the API escaped a token's limit, and a leaked token's child outlived its key.
- **Events.** The cluster's feed skipped pushes after a reopening, and one repository could stall it or the cluster's webhook for all. A restore, a delete or a long outage dropped post-receive events in silence. A repository's feed hid the pushes from before an undelete.
- **Hangs.** A huge fork or push, a stalled log, a hung disk or a hung forge could stop other requests. So could a disk without inodes or a full quota in etcd. A drain did not end for a node that was cut off from control, nor a move to a disk that was too small. A restarted node spun after a disk was replaced, the drain of a broken disk never ended, and a token's fetches waited for its clones.
- **Refusals.** An overload gave timeouts or `no quorum` in place of `busy`, and a rolling restart refused a large push. A stopping gateway cut off a busy Git and a slow SSH clone, failed commands, and never drained behind nginx. A push behind a far landing waited for all of it. A clone of over 650,000 objects failed without Git, and one over SSH if its credential lapsed meanwhile.
- **Operations.** `status` took a sample of a large fleet for all of it, and said some untrue things. `init` and `renew` overwrote an operator's edits, certificate and host keys. Going from five replicas to three could keep a dead member. A stuck control looked healthy, and one gateway's word gave up running nodes.

### Costs

- A pusher that loses a race over HTTP hears later: with 300 racers the p99 rose from 21 to 35 ms.
- In an overload of 20 s, 2 to 9% fewer requests are served, and reads that used to wait may be told `busy`. At twice the capacity, about half of the failures are still timeouts.
- A read that passes Git's limits on every replica is run twice, and a keyed write through the API makes one more read.
- A start of a member of control causes up to two elections. Draining a node that has just died takes about 15 s, and not 2.
- Behind the supplied proxies a push takes one more TLS handshake, and behind nginx each request one more round trip.
- The check of a push whose tables pass a quarter of `memory_bytes` can take three times as long.

### Formats

| Format | Version |
|---|---|
| Messages between processes | 5 |
| Checking rules | 5 |
| A node's data folder | 2, with Pebble's format 24. It gains the files `map-copy` and `ballast` |
| A backup's layout | 2, with checksums and `@repositories.json`. Layout 1 still restores |
| HTTP API | `/api/v1` |

## 0.3.0 (`5379423`)

Changes since `7eb7592`.

### Added

- A container file and [Kubernetes manifests](../docs/kubernetes.md). Controls can be [added to a running cluster](../docs/operations.md#add-drain-and-replace), and `init` warns if the loss of one zone would stop it.
- Settings and flags take times such as `30d` and sizes such as `2GiB`, and `--check` prints the values that it read.
- `quorate repo restore` [puts a repository's references back](../docs/backup.md#restore-to-a-point-in-time) as they were at a time or a position, from its history or from a backup.
- [Events](../docs/events.md#an-event) say whether an update was forced, which settings and protections changed, and [for whom a forge wrote](../docs/security.md#who-did-it). `trusted_proxies` puts the client's address in the log.
- A page of the cluster's feed now has up to 10,000 events by default, and not 1,000. Pass `limit=1000` if a program cannot take more. Stored cursors stay valid.

### Changed

- A push and its reads take about half the processor time. [Scheduling](../docs/scheduling.md) now shares it by what work really costs, and a queue causes no failover and is never called `no quorum`.
- A gateway with a `zone` reads from the replica in that zone. `init` sets it. In an existing cluster, add it to each gateway's file.
- Clones, repacks and other [long work](../docs/scheduling.md#long-work) are shared by processor time and paused while pushes wait, so `ps` may show `git` as stopped. The `quorate_jobs` metrics describe them.
- In a fleet, idle nodes [rest between reports](../docs/placement.md#changing-nodes), and all spread evenly over the members of control. A node's `total_bytes` leaves out the blocks that its filesystem keeps back, as `df` does.
- A cursor of [the cluster's feed](../docs/events.md#what-a-reader-costs) fits a URL at any size of fleet, and a page no longer asks every node. Nodes now store each reader's place, for `history`.
- A slow call of the cluster's post-receive webhook holds up only its own repository. Gateways now report `quorate_webhook_backlogs` too.
- In a cluster of over 64 nodes, [`status` asks a sample](../docs/monitoring.md#status) and the nodes that are in doubt. Its line on repositories is reworded, and its JSON keeps every field.
- `--quota` and the other flags for sizes refuse a comma, since `1,5GB` was read as 15 GB.
- An idle node or gateway uses about a third of the processor time that it did, or less.
- No thread of a node [waits for the log's sync](../docs/storage.md#writes), unless its container refuses Linux's AIO. The log's files are as before.
- Below saturation, a push with its reads takes a little over half the processor time that it did. Nodes and gateways run short work on an [event loop](../docs/architecture.md#the-event-loop), and the binary builds only for Linux.
- A fetch makes one quorum read. A prune, and a change to settings that have `hidden_from_fetch`, are now answered after half a second, as a block is.

### Fixed

- A herd of shallow clones, many new forks, or the filling of an emptied disk could hold up other repositories' pushes for seconds. A busy repository's thin packs piled up during a repack.
- On a starved machine, a run of stock Git that had succeeded could be reported as failed, and `import` could read a cut list of references.
- Over SSH, go-git could report `EOF` for a push that had applied.
- A node that was repaired after a parent's purge could keep a second copy of a family for half an hour.
- A push of 200,000 references to a repository that had many already could take minutes, and be refused.
- `status` said "Healthy" beside a gateway that failed every large push or was cut off, and exited 1 under load for replicas that were briefly behind. It blamed a large repair on the healthy nodes, and named no drain.
- The status page froze a card in which text was selected, lost its place on a phone, cut long names, and left repositories without a quorum out of "Refusing pushes".
- A setting of the wrong type got Go's own error, and a time without a unit named neither its line nor its key. The packaged docs had dead links.
- A control that had found no majority since its start ignored SIGTERM.
- A second `import` cloned the whole source after one commit was reworded there. A fork lost its parent's `lfs_url`.
- An acknowledged push could be lost if one of its two disks was put back while the other node was down, or had just lost power. The replicas then differed at one position for good, and `status` was healthy.
- A shallow fetch that kept over 2,000 commits ended in `early EOF`. It was logged and counted as `ok`, as were refused fetches.
- A read token could find a deleted branch's commit in the repository's events, and fetch it. It could also fetch deleted files and folders by id.
- The cluster's feed could skip events after a node's disk had been put back.
- A cursor of the cluster's feed got 410 once every disk had been replaced. Cursors from before this version still do.
- `control reopen` could apply a push that had been refused. It now lists the pushes that it cannot settle, applies only those that you choose, and keeps the objects of the others.
- Pushes were refused until a move's copy ended, if the move replaced two members, refilled a reopened group, or had an old member down. A new member now counts only once it has caught up.
- Before the default branch existed, the API, forks, backups and exports took another branch for HEAD than clones did. A new branch made through the API was then an orphan, and a fork of the default branch was empty.
- A keyed commit or merge that had got 409 applied when it was sent again after the branch was put back.
- The merge API ignored `merge` attributes in folders, and those that a rebased commit changed. Landing misread a few kinds of line in `.gitattributes`.
- A tag named like a branch could make a pull request look empty, and `raw?ref=v1` gave the file of `HEAD`.
- `POST commits` made commits that could not be checked out cleanly. It now [stores what `git add` would](../docs/contents.md#a-commit), line endings included, or refuses.
- Patches ignored `diff` attributes, listings ignored `.mailmap`, and archives left `%(describe)` and `%D` empty.
- Commits in encodings such as `cp1251` and `SJIS` were not converted, and a rebase or a landing could mix two encodings in one commit.
- One API read of very large commits, trees or files could take gigabytes of a node's memory.
- A gateway whose clock was ahead deleted revocations, and issued tokens that lived too long. Revocations are now kept for good, deleted ones count again, and expiry goes by several clocks.
- A gateway that had just restarted, or whose disk was stalled, honoured revoked tokens and removed keys. So did a request that its client held open.
- A revocation reached the other gateways only after its command had returned. A change of rights now [waits for them](../docs/security.md#when-a-change-takes-effect), for six seconds if one is down.
- A forge that answered `"refs": []` allowed every reference, and a token for `refs/heads/main` could write `refs/heads/main-old`.
- `restore --force` removed protections, webhooks, quotas, blocks and hidden prefixes that were newer than the backup. A restore into a new cluster left its webhooks off and brought back no SSH keys.
- One client's stalled connections locked everyone else out of a gateway. HTTP/2's streams now count against `max_connections` too.
- `import` from a path showed every reader the references that the source's `hideRefs` had hidden. Check repositories that were imported so, or import them again.
- Abbreviated ids in an archive's `export-subst` told of hidden objects, and of those of a fork's relatives.
- `backup` went on without its lock if locking failed, and `repo erase --backup` did not search the backups of forks.
- A fork that was purged and made again served commits from its earlier life.
- A writer could confirm a guess at an object of a fork's parent, or at a hidden reference, from how a push was refused. A pusher could point a branch at a hidden commit.
- At the file system's limit of hard links, a parent and its forks could not be cloned. A fork could link to the packs of a repository that only had a `~` in its name.
- An erase never ended while a pusher landed on top of its own commits, or while Git hung in another repository, and it waited for other families' forks. `status` now names overdue maintenance.
- A pack with an empty file as a delta made every replica look damaged, for good. Such a push is now refused, and repositories that have one recover by themselves.
- A repository whose replicas had all diverged could not be deleted or purged. Nor could one be purged behind a push that too few replicas could run, as when its pack was lost.
- A large clone failed if the nodes' disks were at their reserve.
- A few kilobytes of deltas to a large file made each node write gigabytes of scratch files, or pass its memory budget.
- A fork that was made while its parent was being purged could be told `no quorum`.
- A few small trees could keep a repack running for ever, and stacked folders or large deltas could take Git past 4 GB on each replica in turn. Every `git` process now has [limits](../docs/storage.md#limits-on-stock-git), and dies with its node.
- A push of very large commit messages could take gigabytes of a node's memory.
- Sending stored versions of a large file again wrote hundreds of gigabytes of scratch files, even after the pusher had left.
- After a failed fsync, a resumed copy of a large pack, a replayed log or a repeated purge could count as durable when it was not.
- A block of the database that gave `EIO` left its replicas current, and one in the log stopped cleaning and purges.
- A flipped bit in a pack's index gave 404 for a branch. Damaged bitmaps and commit-graphs were used unchecked, and `export` copied them silently.
- Folds, scratch files and repacks could use up the disk's reserve, after which purges were refused. A [full disk](../docs/storage.md#free-space) now takes purges, erases and deletions of branches.
- Pushes that arrived together could pass a quota. Over quota, a forced push that [shrinks the history](../docs/git.md#size-and-quota) is now accepted.
- A push whose check took over four seconds, such as a landing from thousands of merges behind, was told `no quorum`.
- A small push that full disks refused was told only that no majority had agreed in time.

### Formats

| Format | Version |
|---|---|
| Messages between processes | 3 |
| Checking rules | 3 |
| A node's data folder | 2, with Pebble's format 24 |
| HTTP API | `/api/v1` |

## 0.2.0 (`7eb7592`)

Changes since `6df6f7f`, the first version.

### Added

- A pre-receive webhook gets a `token` with which it [reads the push](../docs/inspection.md), and lists its new commits and blobs with their sizes.
- A repository has a `size_bytes`, and the settings `quota_bytes` and `hidden_from_fetch`.
- With `landing_merge_commits`, signed commits and merges land under a merge commit. A pusher who loses a race on a branch that allows landing is told the command.
- Every request has an id (`Quorate-Request-Id`), a log line with the time of each step, and a count by its outcome in `quorate_gateway_request_seconds`. `[tracing]` sends OpenTelemetry traces.
- `status`, the page and the alerts name slow nodes and the busiest repositories, and count the repositories that are unavailable or short of a copy.
- `lfs_url`, for the cluster or a repository, sends Git LFS clients to another server. Without it they are told that LFS is not served.
- Settings for nginx, HAProxy, Caddy and Traefik, in `deploy/proxies`.
- New clusters get ECDSA and RSA host keys too. `docs/gateways.md` shows how to add one to an older cluster.
- The settings `stop.notice`, `stop.drain`, `limits.queue_time`, `limits.greeting_time` and `limits.keep_alive_time`.
- One feed for the whole cluster, `GET /api/v1/events` and `quorate events`. It starts at the upgrade. See [docs/events.md](../docs/events.md).
- Webhooks for every repository (`quorate webhooks`). Events and post-receive calls have the push's `options`.
- A gateway can [ask a forge](../docs/security.md#letting-a-forge-decide) about its users, which also gives renames and public repositories.
- The `status` scope reads the cluster's status and nothing else.
- The API reads contents (`raw`, `tree`, `commits`, `compare`, `blame`, `archive`, `objects`, and `refs` with their commits by date), and writes them (`POST commits`, `POST merge`). See [docs/contents.md](../docs/contents.md).
- A token or SSH key can be limited to reference prefixes (`--ref`), which confines its writes and narrows its push advertisements.
- Forks that share their parent's objects: `repo fork`, or `PUT repos/NAME~FORK` with `fork_of`. `POST refs` with `from`, or `repo update --from`, brings commits from one repository to another. See [Forks](../docs/forks.md).
- `repo erase NAME OBJECT…` prunes, waits until the objects are gone from every replica, and names the nodes, forks and backups that still have a copy.
- Events, webhooks, tokens and SSH keys have `issued_by`: who made the pusher's token or key. `repo events` has a column for it.
- `ssh-key revoke` ends SSH certificates.
- `--repo` may be repeated for a token or an SSH key.
- Stale reads: without a quorum, a repository with `stale_reads` serves the fetches that send `Quorate-Stale-Reads`.
- `restore SRC NAME…` and `restore --dry-run`.
- Each node and gateway has one memory budget, `memory_bytes`, by default from the machine or its cgroup. `request_memory_bytes` and `ref_cache_bytes` now default to shares of it.

### Changed

- A push no longer loads its whole repository. References are read when they are needed, and small pushes are stored as they came until stock Git needs them. See [Storage](../docs/storage.md).
- Waiting repacks survive a restart and use idle cores. The log is kept for up to two hours while a member is down.
- A [landing](../docs/landing.md) gives the tree that `git pull --rebase` would: it merges lines, leaves out what has landed before, and refuses a commit that was forced off the branch. Sent again, it gets its first answer. A replayed commit has the pushed commit's committer in place of the token's subject, and a `landed-from` header.
- A pack of over 512 KiB is sent to the nodes before the pre-receive webhook is asked, and not after.
- One fair queue replaces the separate throttles. It protects quiet repositories from any number of storms and from overload, and large pushes wait for their turn instead of being told `busy`.
- A gateway that is told to stop fails `/readyz` first, and gives pushes and clones 10 minutes to finish, not 8 s.
- A gateway prefers HTTP/1.1 to HTTP/2, which is cheaper for Git's requests.
- Coordination and reads go to the nodes that [answer quickly](../docs/slow-nodes.md), by comparison with their peers (`[health]`). A replica that cannot catch up with a storm has that repository slowed, for at most 20 s.
- Control [gives a hot repository room](../docs/placement.md#hot-repositories) by itself, so groups can move when no node has changed.
- The keys of JSON objects come in another order. `init` labels the ports that it prints.
- Push advertisements no longer wait for each other, which made bots that race for a branch lose. Instead, fetches of a subject that keeps losing take turns, for at most `limits.race_wait` (5 s). Give bots subjects that nobody else uses.
- A push that meets no other in its repository is voted on and recorded in one round. Shallow fetches start no process.
- Deleting or blocking a repository is answered half a second later, which lets gateways open a fetch without asking the replicas.
- A gateway reads and caches only the references that a narrow advertisement or a listing asks for.
- `import` and `restore` bring in any history that stock Git would clone. `import` names the objects that a push would be refused for, and says when LFS files stay behind.
- `--check` reads every key and certificate that a start would.
- `ssh-key add` for a registered key adds to its grants, and gets 409 for another subject. To narrow a key to one repository, `ssh-key remove` it first.
- `backup` checks every bundle's checksum and replaces a damaged one; `--quick` checks only sizes. After a prune it starts that repository's bundles afresh.
- `export` exits 1 if it leaves out a push that may have been acknowledged, or if the replica is known to be wrong.
- In JSON, a byte of a reference's name that is not UTF-8 is written as `\xNN`, and is accepted so. A request body that is not UTF-8 gets 400.
- `repo protect` adds to the rule with that pattern (`PATCH …/protections`). To lift a restriction, `repo unprotect` first.
- Patterns, pushers, hidden prefixes, default branches, subjects, zones and machines with an invisible character are refused.
- The binary is static, and needs no C library.

### Fixed

- One push from a clock far ahead kept all later history of its repository from being trimmed.
- A large clone could fail if the replica that served it had a damaged pack. Another replica now serves it, and the damaged one is repaired.
- A node under sustained load collapsed once its repositories no longer fitted its cache, and could run out of memory mappings.
- A push that failed at its advertisement was not counted, timed or logged, so the alert stayed silent.
- The status page could say "Healthy" when it did not know.
- A gateway that woke from a pause said `no quorum`.
- SSH cut off a person who took over 30 s to log in, and did not answer a pack with a bad checksum.
- A second `import` from a URL downloaded the whole repository from the cluster.
- Clones and fetches were refused as `busy` under load, and were cut if they were large and slow, or if their node stopped. They now wait their turn, and a gateway spools each pack and starts again on another replica if need be. Give its `spool` folder room for the largest clones.
- Small packs named delta bases by id for clients that asked for offsets, which Cargo's gitoxide could not read.
- A repository stopped for good once all its replicas had marked themselves as diverged. Each now checks itself.
- `refs/x` and `refs/x/y` could both be accepted.
- One node with another history could overwrite two sound replicas.
- Some errors showed clients a server's file paths.
- A gateway that was cut off from control honoured revoked tokens and keys. It now learns of them through the nodes.
- `ssh-key add` sent a PuTTY private key to the gateway.
- Behind a reverse proxy written in Go, such as Caddy or Traefik, a push could apply and yet be reported as failed.
- A push that Git sends twice is told `already at your value`, not `stale info`. An unknown push is told to push again, which settles it.
- A second `import` undid a user's delete, rewind or change of default branch.
- A repository was open and unprotected while it was restored. It is now blocked.
- After a reopening, `backup` deleted the bundles that held the lost pushes.
- A node that restarts while control is down no longer trusts an old disk. It needs the word of every peer, or waits for control.
- A data folder names its cluster and its node. A node refuses to start on another's, and changes nothing in it. To rename a node, give it an empty folder.
- Nodes that start before their volumes are mounted recover when the volumes return. `control reopen` gives a group with no survivor to the old disk that holds most of it.
- An undelete, a prune or a new repository of the same name could erase the set-aside copies of pushes that a reopening had lost.
- A disk that was set aside stayed for ever, and could leave no room for its refill. It is now deleted once the cluster has all that it held.
- `status` said Healthy with a broken link in a cluster of over 32 nodes, and, with `--dir`, when a configured node had never joined.
- Once the first group had been reopened, nodes ignored damage that the scrub or a clone found.
- After `control reopen`, positions were used again, so a feed reader could miss pushes. They now rise by 2⁴⁰, and an earlier cursor gets 410.
- `GET repos`, and so `backup`, could miss repositories while a node had an empty disk or a create was being committed.
- One wrong clock could end an `Idempotency-Key` early, or expire deleted repositories on every replica. Deleting a reference that never existed made an event.
- `verify` called busy nodes down.
- A node refuses a message or a read that it does not know as unsupported. It used to crash, or answer with an empty success.

### Formats

| Format | Version |
|---|---|
| Messages between processes | 2 |
| Checking rules | 2 |
| A node's data folder | 2, with Pebble's format 24 |
| HTTP API | `/api/v1` |
