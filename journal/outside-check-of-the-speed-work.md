# An outside check of the speed work

This checks the changes from `db2a2700` to `d8e3cee8` against [the guarantees](../docs/guarantees.md). Its checkers share no code with the product.
It found one bug, [a crash of two nodes at every start](bugs/empty-row-crashes-a-move.md), which is fixed. It found no lost push and no wrong answer.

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

## What was not judged

- Any wait or rate, a tenant's `--max-rate` and usage, Git LFS, and floods over HTTP/2 or SSH.
- Wrong clocks, more than 32 nodes, and packs of over 10 MB.
- The crash came once, and two short scripts with interrupted creates did not bring it back on real processes. Which fault left the row with no entry is not known.
- A long run of `scripts/targets expiring-forks` had ended with an error whose log was lost. A run of 480 forks did not repeat it, and none of 42 repositories above expired early.
