# An outside check of the speed work

This checks the changes from `db2a2700` to `d8e3cee8` against [the guarantees](../docs/guarantees.md). Its checkers share no code with the product.
The [second check](#the-second-check) covers the later changes, and the [third](#the-third-check) the release.
The first found one bug, [a crash of two nodes at every start](bugs/empty-row-crashes-a-move.md), which is fixed. It found no lost push and no wrong answer.

## What was recorded

Real processes ran in network namespaces, on ext4 images that lose unsynced writes in a power cut. Five cores of an overloaded machine ran all of it, so no time was judged.
Clients recorded each request and its answer. Besides chains of pushes, feeds, webhooks and stock Git against a model, the load had:

- about 3,800 large pushes before the last two runs, sent slowly: sound ones, racers, twins, leavers, and ten kinds of bad pack;
- checkouts whose packs had to hold exactly what their wants reach, and requests for hidden, pruned and relatives' objects;
- forced pushes from 4,090 to 9,000 commits behind, followed by landings on what they took off;
- tenants' limits, the `create` scope, and writes just before an expiry.

| Build | Cluster and faults | Faults | Requests | Failed, and why |
|---|---|---|---|---|
| `c1eed8c7`, `05cd9d47` | 4 nodes. Kills, pauses, one-way cuts, power, old and empty disks, drains | 68 | 71,605 | 333 beside a gateway's fault, and an `erase` that named a dead node |
| `6adb15dc` to `05cd9d47` | Machines rolled forth and back, and then finalized, beside faults | 26 | 44,229 | 152 at killed gateways |
| `6adb15dc` to `c97f90cf` | 32 nodes rolled, and then gathered, beside drains and faults | 58 | 45,010 | 6 at killed gateways |
| `c97f90cf`, `ce6ad295` | Bursts of 4,000 clients, beside faults | 20 | 316,515 | Half: `busy`, or the client left. 32 of those were in repositories outside the burst. Two SSH pushes ended with no message |
| `ce6ad295` | Six streams of large pushes. Also full and failing disks, and crashes of all | 29 | 12,410 | 167 without a quorum or a gateway |
| `8d6fa4fc` | Nodes added, drained and removed, and 3 and 5 replicas by turns, beside faults | 40 | 66,776 | None |
| `8d6fa4fc` | Five replicas, two faults at once | 56 | 7,255 | None |
| `e55a0888` | One node lossy, slow, frozen or partly cut off, for 14 s each | 18 | 16,239 | None |
| `e55a0888` | Power cuts of machines and the site, put-backs, flipped bits | 17 | 39,738 | 11,015, most in **the crash**. With the fix the same disks served again, and had lost nothing |
| `d8e3cee8` | As the first row | 29 | 44,951 | 97 beside a gateway's fault |
| `d8e3cee8` | As the run that crashed, with more empty disks | 33 | 37,140 | 2,297 without a quorum or a gateway |

Every run ended healthy and passed `verify`. From the third row on, a sample of replicas was also exported, and passed `git fsck`.

Three aimed checks found nothing wrong:

- 7,000 connections to one gateway, plain and with TLS, sent pipelined, split and chunked requests with mixed rights. Of 71,000 pushes, each acknowledged one applied and no refused one did.
- All three disks were emptied in turn, with kills in mid-copy. 800 small repositories then gave the same answers, and still knew what had been forced off or pruned.
- Forks of a history of 12,000 commits showed none of their relatives' commits, also after those refills and the parent's purge.

## Alarms that were the checkers' own

| Alarm | Cause |
|---|---|
| 244 torn reads in a burst | The checker read one page of 1,000 references. Once it heeded `next`, a second run met three such pages and no torn read |
| A pack with a flipped bit was accepted | The pushed commit passed `git fsck`. The pack had a long run of zeros, in which 83 of 100 such flips inflate to the same bytes |
| Nine exports differed from a listing | Six were of blocked repositories, and three of one that had hidden references |
| Two pushes in the crash got `already at your value: or moved on from it` | The checker did not know that answer, which is older than these changes |

## Regions

Eleven scenarios with two to four regions, on `05cd9d47` to `ce6ad295`, tried bars, rivals after a removal, put-backs, `promote --over` at a refused region, and ids across six switches. The rules held.
Each acknowledged write was at the primary or in an unsent fork, except one that only a removed region had taken. Three things could mislead an operator:

- A removed region that was forced takes writes again once it is cut off from whoever told it of its removal.
- `promote --over` at that region's follower said that the follower itself had been removed. `f0dfad81` rewords that.
- That follower's `status` says that it should catch up by itself. It needs `promote --over` at the primary, which works only once the primary has heard from it.

## Replaced tests

The changes to existing tests, simulator checks and mutants were read. One was weaker: with a storm for each stall, `TestStalledDiskFailsNothing` missed every storm's coordinator in about three runs of ten. `2916cfd8` mends that.
The rest are as strict, follow a limit that was changed on purpose, or tested a mechanism that is gone.

## What the first check did not judge

- Any wait or rate, a tenant's `--max-rate` and usage, Git LFS, and floods over HTTP/2 or SSH.
- Wrong clocks, more than 32 nodes, and packs of over 10 MB.
- The crash came once, and two short scripts with interrupted creates did not bring it back on real processes. Which fault left the row with no entry is not known.
- A long run of `scripts/targets expiring-forks` had ended with an error whose log was lost. A run of 480 forks did not repeat it, and none of 42 repositories above expired early.

## The second check

This covers the changes from `9e169958` on: failover, the gate, the caches of what a reader may reach, refills and drains, and tenants, renames, Git LFS and hook scripts.
The records show no lost push and no wrong answer. Trying the features as their users would found two ways in which one customer's commits reached another. Both are fixed.

### The promises, and what judged each

| Promise | Judged by |
|---|---|
| The six of [the guarantees](../docs/guarantees.md), landings, idempotency keys, feeds and webhooks | The first check's record, and its model of stock Git |
| After a transfer, the old owner reads and writes nothing | Two clients push with its token throughout. The references may not change once the rename has returned, and each push must have applied just if it was told so. Both names are then read at both gateways |
| A name has one winner, and listings go by the present name | Two renames and a create or a fork race. Listings and each tenant's count are compared with a model |
| A repository serves just the files of Git LFS that it was given, and a lock has one holder | Downloads of its own and its relatives' files after every step, and three racers for a lock |
| The API serves by id just what the reader's references reach | Families with up to 7,000 commits, wrong dates and reused files, whose references are forced, deleted, hidden, forked and pruned. About 147,000 answers were compared with a model |
| A command that is told `busy` has changed nothing | Every push of a flood is looked up afterwards |
| A tenant's rate and usage | The same floods, with one tenant held to 50 a second |

### What was recorded

The machine was overloaded again, so no wait was judged.

| Build | Cluster and faults | Faults | Requests | Failed, and why |
|---|---|---|---|---|
| `b422e6a7` | 4 nodes. Kills, pauses, one-way cuts, frozen disks, power, old and empty disks, drains | 36 | 84,378 | 289 at killed gateways |
| `b422e6a7` | 5 nodes and 976 transfers. Also gateways' faults, crashes of all, and power cuts of the site | 46 | 33,061 | 1,171 without a quorum or a gateway |
| `f3071c5f` | Bursts of 3,000 clients, beside faults | 32 | 377,133 | 161,281: `busy`, or the client left. Six were in repositories outside the burst |
| `8720c5da` | Nodes added, drained and removed, and replicas resized, beside faults and 433 transfers | 44 | 143,384 | 692 at killed gateways |
| `c5d46787` | One of 5 nodes dead, paused, slow, lossy, frozen or partly cut off, for 8 s each | 31 | 56,232 | None |
| `6adb15dc` to `0af9f25c` | 20 rolls forth and back, and then finalized, beside faults | 33 | 53,352 | 37 at stopped gateways, and four commands that a gateway of 0.7.0 did not understand |
| `2f5be02c` | Power cuts of machines and the site, put-backs and flipped bits, beside 361 transfers | 38 | 105,967 | 1,231 without a quorum or a gateway |
| `0ce808cf` | 5 nodes. Most of the faults above, beside 473 transfers | 45 | 137,841 | 1,285 without a quorum or a gateway |
| `0ce808cf` | Bursts of 3,000 clients, beside faults and 183 transfers | 30 | 474,922 | 207,153: `busy` in a burst, or the client left |

Every run ended healthy and passed `verify`. A sample of exported replicas equalled what was served, and passed `git fsck`.
The second run's sample proved little: `export` could not yet find most renamed repositories by their present names, and the checker did not expect `refs/quorate/`.

Floods of 6,000 streams over HTTP/2 and 2,000 SSH clients met one gateway on two cores, in three runs, two of them with a node killed. Of 254,000 pushes, each acknowledged one applied and no refused one did.
Nobody got another's references, and no request hung. Each tenant's `pushes` equalled the writes that had applied, exactly. Over SSH the limited tenant got about 50 commands a second.

Of the scripts that show earlier bugs, 136 were run on `0af9f25c` to `0ce808cf`, and 130 passed. Two of those needed a second run with more time or disk.

The sweep of Git LFS was taken through 16 days by editing its ledger. It kept the files of renamed, deleted and blocked repositories, and of forks whose parents were purged.
It also kept pruned files whose pointers came later: on a hidden reference, under a tag, by a pull request, or between the last two sweeps.

### What the features got wrong

| Finding | State |
|---|---|
| **A restore overwrote another customer's repository.** `acme/a` became `newco/b`, was saved and purged, and Acme made a new `acme/a`. `restore newco/b --force` put Newco's commits and files in that | Fixed, and tried again in both directions |
| **Unsent forks went by the stored name.** After a forced promotion, an admin of `acme/*` could fetch what another customer had pushed to its own fork, or to a repository that it had been given | Fixed, and tried again |
| After that promotion, the old primary answered `busy` for a lost name, and went on doing so | Fixed, and tried again |
| A rename stopped a repository's post-receive scripts, if a call was still due | Fixed, and tried again |
| The `create` scope could rename a repository away from its own pre-receive script, push, and rename it back | Fixed, and tried again |
| The new `restore` and `repo erase` failed at a gateway of 0.7.0 | Fixed, and tried again |
| Files of Git LFS that a fork keeps from a purged parent count for no tenant | [Fixed](bugs/inherited-lfs-files-count-for-nobody.md) |
| A client that skips the advertisement gets about nine times its tenant's rate | Open. The manual now says so |
| `nodes trust` reports success for a node that has found its own disk old, and five seconds later clients were still refused | [Fixed](bugs/trust-succeeds-without-a-majority.md) |

Two of the checkers' alarms were no bugs. One took a broken connection's empty answer for a refusal. In the other, every node was down, so a gateway went by its last count and refused a fork after a delete, as the manual says it may.

### Replaced tests

The tests that lost lines since `9e169958` were compared with their earlier versions. The tests of tenants, hook scripts and Git LFS that went through a switch are now one test, which checks all that they did, though with files of 1 MiB where one had 3.
The test of metrics' names now reads the runbooks in place of `operations.md`, which names no metric any more. The rest follow a changed signature or a behaviour that was changed on purpose, and none is weaker.

### What the second check did not judge

- Any wait, wrong clocks, more than five nodes, and Git LFS in a bucket.
- Renames under a forge, and renames under load during a switch of regions.
- The other six of those scripts. Two need an S3 server, one needs more disk, and one rests on a race. The set-up of two, on a listing by an old map and on a failed fsync, fails before these changes too.
- The scripts on regions, zones, other clients and public servers, which were not run.

## The third check

This covers what the first two had not judged, and then the changes from `2d568ce2` to the release of 0.8.0. It found no lost push and no wrong answer.

### The promises that it added

| Promise | Judged by |
|---|---|
| None of the six guarantees depends on a clock. One wrong clock does not change when a token or a repository expires | A build whose `time.Now` adds an offset from a file, so that each machine's date can jump while it runs. Tokens of 6 s are tried at both gateways until 5 s after their end |
| A quota holds for pushes that arrive together, and a prune makes room | Sixteen pushes, four at a time through any gateway, to a repository that has room for seven. Each must have applied just if it was told so |
| A sweep of Git LFS deletes no file that a reference leads to | Families whose pointers are forced away, pruned, pushed again, forked, renamed and purged. After each step, that repository's files are downloaded and compared |
| A forge's answer with an old name gives access to nothing | The second check's transfers, with a forge that knows nothing of renames. Both names are read at all four gateways of two regions |
| The node's own patches and merges are Git's | The same requests to `2d568ce2`, which has Git make them all: 1,870 of this project's commits, and 2,500 random pairs with moved folders, links, submodules and attributes. All 6,870 answers were equal |

To show that the checkers can fail, one record was spoiled in 19 ways, and each was caught. The checks of quotas and of files failed when their models were made wrong by one push or one byte.

### What was recorded on `2d568ce2`

| Cluster and faults | Faults | Requests | Failed, and why |
|---|---|---|---|
| 4 nodes and SeaweedFS. One machine's clock off by 100 s to 80 days, beside kills, cuts, power, old and empty disks, and a paused bucket | 34 | 50,351 | 546 without a quorum or a gateway. 432 of Git LFS, since the bucket refuses a gateway whose clock is wrong |
| 3 nodes. The same clocks, beside power cuts of machines and the site | 23 | 33,004 | 1,294 without a quorum or a gateway |
| 4 nodes. Every machine's clock jumps on its own by up to 3 hours, beside kills, put-backs and crashes of all | 30 | 51,652 | 99 without a quorum or a gateway |
| Two regions, a forge and a bucket. Planned switches, kills and pauses, beside 284 transfers | 55 | 13,003 | 211 at killed gateways, or `busy` in a switch |
| The same, with 176 transfers and 31 days of sweeps, made by dating the ledgers back. They deleted 314 files | 47 | 16,908 | 214, likewise |
| The same with a folder as the store, 148 transfers, and every clock moved on by 25 hours 43 times. Sweeps deleted 421 files | 61 | 13,444 | 210, likewise |

With real Git LFS, a forge's user pushed and cloned 150 MB through the bucket, over HTTP and SSH. After a transfer, its password, its key and the token that it had got over SSH all got 404. A backup and a restore to another cluster kept the file, and `erase` deleted another.

### What was recorded on the release

The machine's load average was mostly about 100, so no wait was judged. In the first rows the load also had forks, transfers, Git LFS, tenants and quotas.
A `+` gives the pushes and listings that `quorate bench` checked beside the record.

| Build | Cluster and faults | Faults | Requests | Failed, and why |
|---|---|---|---|---|
| `72f27181` | 4 nodes and a bucket. Kills, pauses, one-way cuts, frozen, old and empty disks, drains, and power cuts of the site | 28 | 64,007 | 1,613 without a quorum or a gateway |
| `72f27181` | Bursts of 3,000 clients, with nodes killed, paused and emptied | 29 | 182,258 | 84,321: `busy`, or the client left. 17 were in repositories outside the burst |
| `72f27181` | 9 nodes in three zones. A zone is cut off or loses power, and returns | 10 | 43,974 + 87,609 | None |
| `72f27181` | Nodes added, drained and removed, and replicas resized, beside faults | 32 | 98,226 | None |
| `72f27181` | One machine's clock wrong, beside faults | 18 | 27,551 | 114 at a gateway that lost power |
| `72f27181` | Two regions, a forge and a bucket, with 22 switches and 16 days of sweeps | 57 | 18,270 | 229 at killed gateways, or `busy` in a switch |
| `72f27181` | 40 checkouts a second for CI, with nodes killed, paused, cut off and emptied | 11 | 28,445 + 6,989 | None |
| `72f27181` | Two busy repositories, one of them with 100 landings a second, beside faults | 11 | 6,736 + 172,399 | Four landings timed out in the generator, before they were sent |
| `72f27181` | The same once the machine was quiet, with 1,300 pushes a second to the other | 13 | 7,598 + 1,290,527 | None |
| `6adb15dc` to `72f27181` | 14 rolls forth and back, and then finalized, beside faults | 40 | 31,115 | 40 at stopped gateways |
| `72f27181` | Five replicas on 6 nodes, two faults at once | 34 | 64,121 | None |
| `8521ad28`, which has the same code | The last check: the first three rows again, and those of regions, CI and busy repositories | 123 | 502,499 + 290,227 | 152,845 in bursts: `busy`, or the client left. 1,328 without a quorum or a gateway, or `busy` in a switch |

Every run ended healthy and passed `verify`. Apart from the regions', each also had a sample of replicas exported, which equalled what was served and passed `git fsck`.

Three more checks of `72f27181` found nothing wrong:

- A flood over HTTP/2 and SSH, with a node killed. Of 73,828 pushes, each acknowledged one applied and no refused one did, and each tenant's `pushes` was exact.
- Three regions and a cache, through seven forced and seven planned switches. Each of 5,875 acknowledged commits was at the primary or in an unsent fork.
- A hundred clients at a time forked a repository while it was transferred. No fork had the new owner's push, and no refused fork existed.

Three alarms were the checkers' own:

- A purge got 404 when it was sent again after its gateway had been killed. The first had applied.
- After six forced promotions, an old primary listed two names that the new one did not. They were the purged records of empty repositories whose creation had been lost.
- A busy repository filled the rig's disks of 1.5 GB, so its maintenance was overdue, as `status` said.

### What it found

| Finding | State |
|---|---|
| With one gateway's clock two days fast, a pruned file of Git LFS was deleted after 15 hours, and not two weeks. Each gateway took the other's last sweep for a day old | Fixed, and tried again |
| `promote --over` said that a removed region would keep its pushes in unsent forks. It makes none, and `regions unsent` there printed nothing, so an operator could delete the only copy | Fixed, and tried again |
| A failing bucket's error showed clients the bucket and the stored name, which may be an earlier owner's | Fixed, and tried again |
| A gateway logged no warning if its clock was set while it ran | Fixed, and tried again |

### The runbook for a removed region

It was followed on real clusters for each choice, with two regions and with three. Its commands worked, but it left out three risks:

- The region that is given up takes pushes and says `Healthy` whenever it is started again.
- The region that did the removing shows nothing in its `status`.
- Nothing says which repositories differ, and `export` takes one repository from one stopped node.

It is now a list of steps, which fetches the pushes with Git. The first rewrite was wrong too: with a third region, removing east at west made that region forget east. Only following the new text showed that.

The README's two ways to start worked on a clean clone, with the lines that `up` prints.

### Replaced tests

No test was removed since `2d568ce2`. These lost lines:

| Test | Verdict |
|---|---|
| Two tests of damage in `internal/store` now give their files a `diff` attribute, so that Git makes the patch | **Weaker at first,** as no damage met the node's own patches. The old test failed on the new code, but only because its first read had filled the cache with the sound file. `TestDamageMisleadsNoPatchThatTheNodeMakes` closes the gap |
| `TestAWordForADiskDoesNotEndItsNextWait` repeated `nodes trust` until it worked | **Weaker at first,** and it hid a real race. The command now waits for the node's report, and the test has its single call again |
| `TestATrustedMajorityConfirmsRights…` expects `nodes trust` to name the disks that are still awaited, where it expected success | A behaviour that was changed on purpose. It still requires that each survivor gets the rights |
| The known issue on files that a fork keeps | Now requires the right counts, in more cases |
| A mutant of rule 15, and two scenarios of far landings | The mutant moved with its code and has a sibling. The scenarios became subtests, unchanged |
| The default budget, and the collector's room | They follow limits that were changed on purpose, and have more cases |

The rest follow a changed signature.

### What the third check did not judge

- Any wait or rate, and more than nine nodes.
- Clocks that run at the wrong rate, on which the read lease depends. Only dates were wrong.
- Any bucket but SeaweedFS, and one that loses data.
- Renames during a forced promotion. Those under load met only planned switches.
- A fork that is told `busy` for its tenant's turn, the backup of a very large repository, and the new counts of inherited files of Git LFS.
