# Members take over before a push needs it

This decision stands. It follows [silence-and-trouble.md](silence-and-trouble.md), and brings back a small part of the alerts that were deleted there.

## The problem

On [1,116 nodes](where-the-time-goes.md), a paused machine's repositories had twice their calm p99, and the tail was in the step `commit`.
We split that step into `detect` (a submission that its coordinator did not decide), `elect` (finding the next) and `resolve` (rule 11).

The trials below have 48 nodes on twelve pretended machines, six gateways, 1,024 groups, and 300 pushes and 1,500 reads a second over 6,000 repositories (Zipf 0.8).
Each machine is a network namespace, and a router in user space adds 1.2 ms and a random millisecond to each packet, so a round trip takes about 4.4 ms.
Each pair is then about as idle as in the fleet. They ran on ten cores that were mostly quiet. They are single runs, so go by the counts before the times.

The same shape appeared, and **`elect` was the longest step,** not `detect`. It went on for seconds, long after the silence was known.

**Wrong guess:** that a push mostly waits for its own gateway to find the silence. The journal on [quick failovers](quick-failover.md) measured three nodes, where every pair is busy and all find a silence within 10 ms.
In a fleet a pair talks about once a second, so each found it by itself, one after the other, and only when a push made it look:

| Step | Round trips, or the wait |
|---|---|
| The advertisement asks the silent node, and then the third | 4 ms and five |
| The gateway's ping | The limit on silence: 13 ms here |
| It asks a member, whose pre-vote makes the members ping | Two, and their own limit |
| It asks again, with a pre-vote and a claim | Three, and a synced write |
| If the push had been submitted: a resolve, with its settle and fence | Three, and a synced write |
| A search of the history | One |
| The push again | Two or three |

Groups were claimed ahead only 750 ms after the members' first ping, and then one every 227 ms.

**The least that it could be.** A push that is in flight needs one limit on silence, a claim, a fence and itself: about 13 ms and seven round trips more than calm.
A push that begins 100 ms after the fault need wait for nothing. And a p99 over ten seconds ignores the first 300 ms of a machine's fault, as that coordinates a third of its repositories.
So what counts is how soon all groups have a new coordinator, and not how long one failover takes.

## The options

| Option | Verdict |
|---|---|
| One message that claims, settles, resolves and submits | Not built. It would save five round trips for the three or so pushes in flight, and needs a new proof that a push applies once |
| Claim all of a node's groups in one round | Not built. A member has 4 to 15 to claim, and five go at once |
| Submit to two coordinators | Not built. A submission is valid in one epoch, and the second would have to depose the first |
| Ping all partners all the time | Not built. That is the idle work that was removed |
| **A late read has the members ping at once** | Chosen. The two waits overlap, and reads outnumber pushes |
| **A push in doubt asks the old coordinator and the next together** | Chosen. It is not submitted to a silent node, so it needs no resolve. A false doubt costs it one round trip |
| **Members claim ahead after 20 ms more, 20 ms apart** | Chosen. The wait grows with their groups, so three nodes with 16,384 behave as before |
| **A resolve names the position before the fence** | Chosen. The search of the history is then mostly skipped |

## What each gave

In the simulator, with round trips of 4 ms, a calm push took 18 ms. One that began at a pause took 74 ms before and 61 after. One that began 100 ms or more after another gateway's read took 75 before and 30 after,
of which 14 are its advertisement.

In the trials, the cells count the pushes that spent any time in those three steps, with the sum of that time in ms. Each fault lasted 5 s.

| Build | Three machines are paused in turn | A zone is cut off |
|---|---|---|
| Before | 26 (501), 26 (460), 32 (531) | 135 (2,541) |
| With the four changes | 8 (132), 8 (217), 12 (257) | 98 (1,570) |
| With overtaken terms ended too | 13 (230), 5 (141), 3 (29) | 12 (450) |

| The p99 of the repositories touched, ms | Calm | Paused | A zone |
|---|---|---|---|
| Before | 42 | 74, 66, 120 | 72 |
| With the four changes | 36 | 49, 43, 58 | 56 |
| With overtaken terms ended too | 36 | 85, 47, 57 | 53 |

A paused machine has about 340 pushes in those 5 s, so its p99 is the fourth slowest. The four changes were not timed one by one. Each has a mutant that a scenario kills.

Three things were found only by looking at the pushes that still paid.

- **A term never learned that it was over** unless it had a push. So a node that had once led a group passed it over when claiming ahead. After some churn that was most groups. Its replica now tells it.
- **A gateway that knew of the silence stopped asking the node,** and so never doubted it again, and its other groups' members heard nothing. A read that passes over a silent coordinator now tells them.
- **Four pushes spent 384 to 516 ms in `elect`** on a busy machine. We did not catch the cause in a log. A scenario shows one way: while a second member is overdue for a moment,
  the silent one is not avoided, and a search then waited for it until it was down. It no longer does.

## What it cost elsewhere

**A mistake.** The first version made all claims ahead 20 ms apart. But a zone that returns has seen every peer down, takes itself for the first candidate everywhere, and holds a pre-vote in each group.
Now only groups with a member that has just fallen silent are hurried. These are single runs of 90 nodes on five cores, for the 20 s after a cut of 20 s. Builds of others sometimes took those cores.

| Build | Messages for each node | Processor seconds | p99 in the first 2 s | In all 20 |
|---|---|---|---|---|
| Before, three runs | 220; 316; 216 | 0.010; 0.040; 0.023 | 72; 144; 120 ms | 22; 76; 65 ms |
| All claims hurried | 742 | 0.064 | 433 | 274 |
| Only those with a silent member, twice | 418; 405 | 0.019; 0.028 | 190; 93 | 57; 37 |
| Only just after it fell silent | 406 | 0.026 | 162 | 54 |

So a return costs each node about 150 more messages than before, and no time that these runs can show. The last step gained nothing measurable.

Another run of the third build had 141 ms in its first 2 s. Eight seconds after the return its gateway began to refuse, and 1,634 pushes failed. The nodes had time to spare then, the generator was late,
and compilers were running on those cores just afterwards. So we take that for the host, but did not prove it.

**The rows that must stay met,** in three alternate runs against `6adb15dc` on a 32-core machine. No request failed.
The last three rows ran side by side, with eight cores each, 2,000 repositories and 10 to 18 s of load. Their host stole 2 to 12%, so their calm p99 was 26 to 140 ms, and they show only that nothing broke.

| Row | `6adb15dc` | Now |
|---|---|---|
| `return`: seconds until current (`9e169958`, before this change) | 3.8, 2.7, 3.1 | 3.2, 3.1, 3.2 |
| Its p99 meanwhile, over calm | 0.8, 1.0, 1.2 | 1.6, 1.2, 1.5 |
| `silent` at 1,500 a second: p99 over calm (`70841dba`) | 0.9, 0.8, 1.0 | 1.4, 0.9, 0.4 |
| `stall` | 1.8, 1.1, 0.8 | 1.2, 0.7, 0.8 |
| `slow` | 0.8, 0.4, 0.6 | 0.7, 0.5, 1.1 |

So the 7.5 to 13.3 s that `return` once took on a robbed host were no regression.

**The simulator** failed one seed of the first 150,000, with no wrong answer. A move's coordinator had lost its disk, and the first candidate went on reminding it of the move in place of a pre-vote.
That flaw was older than this change. Its refusal now ends the reminders.

## A member that was cut off from a new coordinator

Since [only the member that was away compares](who-compares.md), one that never heard a claim took itself for current. Having every survivor compare would have undone that gain.
So when a link returns, each end asks the other which groups it has claimed, and compares those in which that is later than its own promise.
A term that began and ended during the break is still left to the next push, read or routine comparison.

## The lossy machine

Its trial in [silence-and-trouble.md](silence-and-trouble.md) failed on a loaded machine. On six quiet cores it passed twice, with a p99 of 58 and 45 ms and no push over 97.
But its calm was 71 and 103 ms, at a median of 4. Control, the gateway and the generator share one core there, which is 80% busy, so any other work on it collapses the run before the fault.
A third run, of the last build, failed with 488 ms. Its p99 had been 1,641 ms before the fault, and was 12 to 29 ms in the first 20 s of the loss.
With the six gateways above, a loss of 5% each way gave a p99 of 86 ms over its first seven seconds, where quiet seconds had 35 to 50. Its slowest push took 126 ms.

## What still stands in the way

- On 1,080 nodes, the busiest repository (330 pushes a second) waited 0.5 to 1.8 s in `commit` for about five seconds after a zone's return, death and restart. It is no failover: the three steps above averaged under 10 ms
  in all but one second, and 49 ms in that. For three of the seconds after the death its advertisements took only 30 to 55 ms, so its members were answering. The wait then fell by about a quarter of a second each second.
  So we infer that the repository could take only about 1.25 times its load there, and that a stall of one second takes four to drain. The coordinator's own steps must be timed to show what sets that rate.
- The pushes in flight take about 100 ms more: 44 to detect, 13 to 35 to elect, and 20 to resolve. Their gateway pings only 20 ms after an answer is due.
- Each gateway's first read of a silent node waits 4 ms and four round trips for it. That is now the longest step of the slowest 1%.
- While a zone is away, every push needs both survivors, so a pause of either is no longer hidden. No failover can change that.
- A healed cut is still noticed only by TCP's next attempt, within a second. Linux allows no shorter bound, and replacing the connection sooner would bring back the handshakes.
- After a burst of slow round trips, the limit on silence stays high for up to ten seconds between idle partners. We saw 14 to 86 ms, where calm has 10 to 15.
