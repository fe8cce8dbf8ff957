# Scheduling long work

This decision stands. The figures are single runs on a 32-core virtual machine that had a load of 35 to 250 from other work, so only large effects count.

## The problem

Long work took turns from five pools, with a pacer, a rest step and a "patience" beside them in the store. A turn counted work and not its cost. Once
`git` ran, nothing could slow it but `nice`. In `7eb7592`, 200 shallow clones of Git's history took other repositories' median push from 6 ms to 2.2 s,
and repacks at three quarters of the capacity failed 70,000 requests.

## How to hold Git back

A probe slept 1 ms and worked 0.3 ms on two cores, beside four busy processes. The cells are its p99 lateness in ms, in two runs.

| The busy processes have | In the probe's session | In another |
|---|---|---|
| (none run) | 1.4, 1.3 | 3.2, 2.3 |
| The usual priority | 11.6, 9.3 | 2.7, 3.5 |
| `nice` 10 | 2.9, 3.9 | 3.3, 0.2 |
| `SCHED_IDLE` | 3.4, 2.0 | 2.8, 2.8 |
| An autogroup of their own, at 19 | 5.9, 4.5 | 3.7, 4.0 |

`nice` 10 helps within a session, so it stays. Nothing else stood out from the noise. And no priority would have been enough: it has no floor, cannot apply to a goroutine,
and shares nothing between repositories. So the scheduler stops and continues Git with signals. That needs no privilege and no kernel setting.

## The rule

- **Charge what is used.** Each job locks its thread, so a tick can read that thread's clock and its children's. A job that waits is then seen to use nothing.
  That made the lapsing of turns, "patience" and the giving up of a turn around each send needless.
- **The signal is the lateness of the scheduler's own timer,** or the loop's delay, or a slow write of the log. A late timer shows a queue in the kernel, in Go or at a cgroup's quota,
  whoever causes it. `/proc/self/schedstat` covers only one thread, and the machine's idle time knows no quota. The threshold is fixed, so no "calm" has to be learned.
- **Lag, not usage, orders repositories.** By decayed usage, a stream of new repositories would starve a long job.
- **One job of each class may exceed the memory.** It is the simplest rule by which both a huge job and the small ones behind it get on.

## What each step gave

The rows are those of `scripts/targets`, with Git's history. The cells are the quiet repositories' pushes.

| `herd`, on 4 cores at a load of 120 to 220 | p50 | p99 |
|---|---|---|
| Calm | 8 to 10 ms | 24 to 36 ms |
| The scheduler alone | 959 ms | 3,900 ms |
| A fetch looks up its new files' sizes before it packs | 33 ms | 483 ms |
| It counts them first, and the gateway's sending is a job | 39 ms | 188 ms |

So the scheduler alone did nothing for the herd, whose cost was short work that was thrown away. The last step came with the loop's fair queue, and we did not part the two.
On 8 cores at a load of 35 to 55, `herd` gave a p99 of 23 ms against 33 calm, and `verify` 29 against 24.

`clones` misses its target there, with 165 ms against 20. Reads took only 36 ms, so we suspect the writing of the spooled packs, which no floor slows enough.
`forks` gave 2.4 to 4.6 times calm at a load of 180. A fork now takes its parent's list of ancestors, and most of what is left is its links and their syncs.
`repacks` had no usable run, as even its calm phase had a p99 of seconds.

**Landings with clones** ran for two minutes, with thin packs and the thresholds of repacks made 16 times smaller. Listed thin packs swung between 1 and 8 before, and stay at 1 or 2.
On a crowded machine their files reached 93 before, and still 38 to 60 afterwards: a repack's view kept every replaced file. It now keeps only its own packs.

Bytes written did not fall, and are 13 to 25 for a byte pushed at that scale. Folds wrote 192 MB, completing 155, merges 182 and the repacks' results 142.
Repacks are geometric already, as each waits for a third more objects. Waiting for twice as many would halve their share, but half of a clone would come
without a bitmap and with poor deltas. Never rewriting the largest pack needs a bitmap over several packs, which is a change of the stored format. We did neither.

## An emptied disk

`emptied` ran with 3,000 repositories in 16,384 groups, at 250 pushes a second on 8 cores.

| Tried | Current after | p99 over calm |
|---|---|---|
| Nothing | 8 s; 14 s on a busier machine | 19; 17 |
| The planner refills 2,048 groups at a time | 16 s, beside that 14 | 13, with the same p99 |
| 16 claims and 8 moves at a time, for 128 and 64 | 20 s | 6 |
| 4 and 4 | 51 s | 11 |
| Finished moves are reported once a second | 9 s | 8.5 |
| That, with 16 and 8 | 11 s | 4.4 |

We had guessed that the planner's one large change was the cause. More was due to the many small ones that followed, as each has every process look at all the groups.
We chose half a second, 32 claims and 16 moves, which is kinder to long routes. The scans themselves remain.
