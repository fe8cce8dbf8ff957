# Fault runs

The question: do the promises hold on real processes and real disks, judged only by what clients are told and
by what the replicas' disks hold afterwards? The checks were written from the promises and the user docs.

## On separate machines

Thirteen virtual machines, set up with `quorate init`: six nodes of 4 cores (one joins during a run), three controls,
two gateways with HTTPS, and two for the load. Their network is tunnelled and slow, so the waits are not performance figures.

Each run starts a new cluster and lasts 150 s. The load is `fleet` at 1,500 pushes and 7,500 reads a second on 3,000
repositories, with three storms on top: 700 bots landing and 300 racing, on 30,000 references each, and rounds of 300 racers.

Faults come from two sources, so they overlap and the quorum is often lost. One sequence draws power loss (of a node, of all
nodes, of all control), one-way and two-way partitions, slow and full disks, old and empty disks, drains and an added node.
From the second run on, each machine also kills, stops or pauses its own process, or moves its clock by -50 minutes to +20 days.
Only one node a run loses its disk.

Afterwards `status` and `verify` must pass on everything. Then the nodes stop, and 132 repositories (the storms', the 100
busiest and 29 others) are exported from every disk, checked with `git fsck`, and compared with what the cluster served.

| Run | Faults, about | Pushes checked | Listings checked | Wrong answers | Disks | Found |
|---|---|---|---|---|---|---|
| 1 | 40 | 1,167,320 | 1,811,107 | 0 | identical | 2, 3 |
| 2 | 110 | 1,069,301 | 1,300,136 | 0 | identical | 6, which stopped the fleet's load after 57 s |
| 3 | | | | | not compared | **1**. Abandoned |
| 4, the plan of 3 again | 90 | 451,593 | 886,155 | 0 | identical | 6 again |
| 5 | 95 | 565,673 | 1,106,896 | 0 | identical | |

Most of the pushes checked are racers that lost.

Two more runs of 115 s had eight faults on five nodes, one at a time and 8 to 12 s apart: power loss, pause, two partitions,
a slow disk, a full disk, a restart, and an empty disk. Neither gave a wrong answer. In the second no request failed.
The first is [still open](#still-open).

## The repeat, after the last changes

Repair, catching up, the witness, the store's writing and the gateway changed after those runs. So they were repeated on fresh
seeds, with the same machines and load, and each machine's own faults a little closer together.

| Run | Commit | Seeds: load, faults | Faults | Pushes checked | Listings checked | Wrong answers | `verify` | 132 exports |
|---|---|---|---|---|---|---|---|---|
| 6, with old disks | 199bcee | 24283, 2347 | 121 | 498,731 | 961,479 | 0 | 3,010 equal, at the second try | identical |
| 7, with empty disks | 731997a | 6496, 17921 | 135 | 542,147 | 1,063,163 | 0 | 3,010 equal | identical |

The 256 faults were 23 power losses, 21 partitions (11 one-way), 6 slow and 10 full disks, 3 old and 6 empty disks, a stop to copy
a disk, 10 drains, 2 added nodes, and 174 kills, stops, pauses and clock jumps.

The faults overlap, so many requests failed: 29% of the fleet's in run 6 and 15% in run 7. These runs show safety, not availability.

| Run | `busy` | No quorum | Timed out | Connection lost or refused | `starting` | Text not kept |
|---|---|---|---|---|---|---|
| 6 | 105,100 | 19,637 | 63,439 | 29,256 | 479 | 221,981 |
| 7 | 192,729 | 34,953 | 6,964 | 7,116 | 0 | 362 |

The report keeps a limited number of distinct texts, so half of run 6's failures could not be read.

A second client ran beside the load. It made 2,828 swaps of two references through the API, retried each doubtful one with its
`Idempotency-Key` (66 needed that), and read each back. The feeds held every swap once, in order. Its 128 acknowledged pushes by
stock `git` were all in a final clone. Webhooks, SSH, backup, five replicas and `reopen` were not part of these runs.

`RandomFaults` also ran on one machine, for 7 minutes a run:

| Commit | Seed | Faults | Result |
|---|---|---|---|
| a29ef5f | 6231 | 451 | **Failed:** 5 requests were told `starting`. The fleet's history was sound; the storm's and the disks were not checked |
| 199bcee | 33576 | 387 | **Failed:** 43 were told `starting`. No wrong answer in 150,355 pushes and 301,464 listings, and identical disks |
| 731997a | 6231 again | 434 | Passed, with 176,024 pushes acknowledged. 4,771 were refused and 611 unknown, for a lost quorum or gateway |

- **A gateway that had just restarted refused requests** with `starting`. Since 731997a they wait.
- **A node does not start on a full disk.** It exits and says so. In run 6 nothing restarted one, so `status` and `verify` failed
  until it was started, three minutes later. The systemd unit would have kept trying.

## What the first runs found

1. **A power loss made sound disks look old.** Housekeeping began as the store opened, and its writes raised the mark that
   messages carry. A peer then recalled a later mark than the one being examined. Two nodes gave up their disks, which closed
   7,911 groups. Nothing wrong was answered, but only an operator could have reopened them. Housekeeping now waits for the
   examination. The simulator could not see this, as its disk has no housekeeping, and killing small clusters leaves it none to do.
2. **Pushes starved behind repair.** A repair went ahead of the budget only while a member was down. With every node up, one
   disk new and another node just restarted, pushes were refused for over 5 s. Now a replica also hurries once pushes have asked
   it for 100 ms with no commit. This cause was read from the logs and the code, and has no test of its own.
3. **A new replica never gained on a storm of landings,** because replaying one costs as much as running it. It was stale
   for three minutes. One that is over 2,048 pushes behind now takes a snapshot.
4. **With two disks full, pushes ended as unknown** (`TwoFullDisks`). All three voted, and one recorded. A replica that
   cannot record now abstains, so they are refused.
5. **A fetch waited for as long as a disk stalled** (`StalledDisk`). The node had taken it up and still answered pings.
   Until the first byte, the pings now touch the disk.
6. **The load generator never recovered from a long outage.** Closed connections used up its ports. And work that began with
   almost no time left timed out, which cost a connection, so it stayed exactly one timeout late. Both are fixed.

## Still open

- **A refill slowed the busiest repository until its pushes failed,** in the first of those two runs. For 19 s after the empty disk,
  each push to it took about a second, and 2,300 failed, most by waiting for one of the generator's 64 branches. Its other two
  replicas, both needed until the move ended, also held the landing storm, on four cores each. The guess that the storm had used up
  their memory for waiting work was wrong, or at least not borne out: a counter for it stayed at 0 in the second run. There the
  storm was on other nodes, and p99 rose to 1.7 s for four seconds.
- **A replica of a saturated landing storm can stay stale for as long as the storm lasts,** snapshots or not. In that first run
  a further fault then had 1,700 landings refused. In both, the replica was still stale when the load ended. It does rejoin a storm of 20 bots.
- **Outages spread at the gateway.** While many repositories had no quorum, a large share of all failures were `busy`.

## Holes in the checks

- The history checker judges answers, and only counts failures. "Not found" for an acknowledged commit would pass it.
  So the tests name the failures that they excuse, and the errors of the runs above were read, the commonest of each at least.
- It fetches recent commits only. `git fsck` on the exports covers the rest.
- It takes a reference's first listed value on trust, and knows nothing of the API. `KeyedRetries` and `DeletedRepository` cover that.
- The first partition tests passed without cutting every link: the gateways remembered the nodes' old ports and went round the proxy.
  `MinoritySide`, which needs a refusal, showed it. The nodes now leave those ports.
- The proxy runs in the test's process. With four such clusters on two slow cores, four tests failed with `no quorum`, most likely because
  it delayed heartbeats past their 160 ms. They pass two at a time, which is the default there.
- On two cores shared with `test/clients` and with builds, `OldDisk` and `EmptyDisk` failed because their load generator fell over 22 s behind.
  On under four cores, the packages that start clusters now take turns.
- Three expectations were corrected after a failure, each to what the promises say. A push being recorded as disks fill may be unknown.
  A push queued behind one without a quorum may be told `busy`. And `StalledDisk` got larger images, after its storm filled a second disk.
