# A group keeps its short path while it moves

This decision stands. It follows [moves-beside-pushes.md](moves-beside-pushes.md), and takes up the waves that lost there.

## The problem

Three nodes with a core each held 20,000 repositories in 16,384 groups. Two served 55% of the capacity with no failure.
When the third returned empty, thousands of pushes failed, and three quarters of the groups were unfinished after 45 s.
Pushes in one round fell from 99% to 7%. The [bug's account](bugs/refill-refuses-what-two-nodes-serve.md) has the loop.

**The limit.** A survivor is 80 to 85% busy with the third node down, so the refill has a sixth of a core on each.
Reading its half of the repositories takes a survivor about 1.6 s, which makes 8 to 10 s. With the bookkeeping that
remains, a group costs a survivor about 0.44 ms, or 7 s in all. A push costs it 0.55 ms.

## What it is now

| Part | How |
|---|---|
| One round | Any disk that makes a majority with the coordinator's confirms an entry. The others get it afterwards. The two old members of a refill are a majority of both sides, and a learner changes no majority |
| Lean probes | The gateway asks the healthiest nodes until their answers would make a majority |
| Strangers | A node on a disk that is no member of a group is sent nothing for it, and gateways ask it last. Nor is a new member sent entries before its copying begins |
| Waves | Control begins 2,048 groups of a new disk at a time. A fleet's node has fewer, so its groups still begin at once |
| Elections | The first candidate in a new configuration asks only its own replica for a pre-vote. That saves 8 of a refilled group's 26 messages between nodes, by count |
| Pace | Twenty-four quiet repositories are one turn of the pacer, even if they are of twenty groups. Sixteen groups copy at a time, and none begins while a member's backlog is over 8 ms, but for 16 in each second |
| Switches | A group that is joint after its learners have copied has a line of its own, with no pacer and no brake |
| Queues | A backlog is not held against the coordinator's own replica if a majority without it would wait as long |

None of it needs level 14. A coordinator sends an unvoted entry only to those that may confirm it, so a replica of 0.8.0 needs to know nothing.

**A switch between two members that are up still takes two rounds.** From a, b and c to a, b and d, only b could confirm
a's entry. If b then paused, the push would wait for it, though c and d would do. The switch lasts about as long as a node gathers finished moves, which is half a second.

## The steps, and what each showed

These are single runs on seven processors of a machine that was busy with other work, so only large differences count.
Other changes to walks, compactions and the heap arrived between the rows. "Down" is the p99 with the node down, in the same run.

| Build | Pushes/s | Groups done, of 16,384 | One round | p99; down, ms | Failed |
|---|---|---|---|---|---|
| One round, strangers and waves, at the old pace. Two nodes could not serve this run's load either | 969 | 1,800 in 33 s | | | 2,129 |
| And 16 groups at a time, in shared turns, with no pre-vote | 1,304 | 14,000 in 33 s | 0% for seconds on end | Failures; 106 | 7,500 |
| And fewer groups at a time, the longer the backlog | 1,301 | 11,100 in 33 s | 0% for 8 s | Failures; 400 | 2,131 |
| And a queue no longer turns one round off | 1,532 | 8,700 in 33 s | 92% | 1,147; 904 | 0 |
| The same at two thirds of the load | 826 | All in 27 s | 97% | 142; 56 | 0 |
| The same at the whole load, with a smaller heap | 1,448 | 6,900 in 36 s | 93% | Failures; 285 | 883 |
| A brake in place of the shrinking window, and nothing sent before a group's turn | 1,338 | 8,400 in 36 s | 91% | 877; 220 | 0 |
| The same, by the tester's script | 1,155 | All within 36 s | | 366; 190 | 0 |

Four variants of the fourth row ran side by side on a quiet machine, once each, before the heap was made smaller.

| Groups at a time: most; at a backlog of 8 ms | Pacer | Pushes/s | Done in 36 s | p99; down, ms | Failed |
|---|---|---|---|---|---|
| 16; 4 | Yes | 1,488 | 8,000 | Failures; 123 | 3,479 |
| 48; 12 | Yes | 1,185 | 13,600 | 1,319; 90 | 0 |
| 16; 4 | No | 1,285 | 9,700 | 1,255; 46 | 0 |
| 16; 1 | No | 1,439 | 5,700 | 1,609; 43 | 0 |

All four stalled at the same two moments, about 20 s apart, and had a p99 of 50 to 200 ms between those. So no pace was going to mend the p99.

## Against 0.8.0

These ran alternately on a quiet 32-core machine, beside one variant and one drain. The load is 55% of the capacity that each run measured.
The new build also has this release's other work on walks, compactions and the heap. The down period includes the kill.

| Three runs each | 0.8.0 | Now | Target |
|---|---|---|---|
| Pushes/s | 1,153; 1,679; 1,403 | 1,755; 1,633; 1,546 | |
| Failed pushes | 3,900; 7,053; 1,670 | 0; 0; 0 | None: met |
| Every group has three members after | 13,403 to 14,924 were left at 36 s | 26.0; 27.3; 23.0 s | 30 s: met. The aim of 14 is not |
| Pushes in one round | 9%; 4%; 4% | 95%; 95%; 97% | |
| p99 of the refill, ms | Failures | 271; 288; 261 | |
| With the node down | 478; 429; 416 | 151; 109; 52 | |
| The one over the other | | 1.8; 2.6; 5.0 | 2: **missed in two** |

Each change was then left out, in one run each. So a difference under a fifth means nothing.

| Left out | Pushes/s | Done after | p99; down, ms | Messages for each push | What it gains |
|---|---|---|---|---|---|
| One round and lean probes while moving | 953 | 22.9 s | 248; 111 | 19.5 | Not shown: this run chose a light load. With waves, only an eighth of the groups move at a time |
| A queue is not held against the own replica | 1,669 | 27.4 s | 239; 175 | 15.1 | 95% in one round against 89%, and no time. It mattered when collections were longer |
| The brake | 1,747 | 25.3 s | 1,092; 106 | 17.3 | Three quarters of the p99, for next to no time |
| No pre-vote | 1,601 | 25.2 s | 282; 55 | 17.5 | About two messages for each push, and no time |
| Shared turns | 1,626 | 147 groups left at 36 s | 239; 67 | 13.5 | 10 s |
| Waves | 1,502 | 24.6 s | 550; 35 | 16.2 | Half of the p99, in the first seconds |

One of nine nodes, with a core each and 36,000 repositories, was drained at 600 pushes a second (`scripts/targets BINARY drain`). No push failed.
The calm is only six seconds long, and its p99 was 6 to 9 ms. **The drain's targets of 1.5 and 1.2 times calm are missed,** and the two builds' ranges overlap.

| | 0.8.0 | Now |
|---|---|---|
| It took, s | 26.5; 23.4; 23.4 | 22.5; 23.6; 24.6 |
| p99 of its repositories, ms; times calm | 26.7, 11.1, 12.2; 3.1, 1.5, 1.7 | 15.9, 13.6, 11.2; 2.2, 2.1, 1.5 |
| Of the others | 26.7, 10.9, 11.6; 3.2, 1.6, 1.7 | 8.3, 10.8, 9.7; 1.3, 1.6, 1.4 |

## Wrong guesses

- **That the joint configuration was the only thing to turn one round off.** The counter stood at zero for seconds in groups that
  were at rest. The own replica got 2 to 50 ms to vote, so any longer queue made it late. Every push then took two rounds and a
  settle, and the queue stayed. A first cure did nothing, since a poll called its hedge at its first resend, after 100 ms.
- **That a window closes the loop by itself,** as [an earlier entry](refill-in-batches.md) says. A move's messages and writes have no
  account, so they pass every push's run in a node's queue. Moves went on at 700 groups a second while pushes waited half a second.
- **That a small window is cheap.** One move after another still made 175 groups a second, for about 15% of a core, as they shared
  no write and no batch. That is all that a survivor had to spare. So the line now runs at its full width, or stands.
- **That the scheduler's spare share could set the pace.** It falls whenever a timer is 2 ms late. On one core that is 80% busy it was mostly under 0.01, and once 1e-137.

## What it costs

- Control must be up for each wave. Before, one write began all groups, though control was needed to end them.
- A hot repository's backlog brakes the other groups of its nodes too, to 16 a second on each coordinator.
- A node that has missed the first claim in a configuration can depose that coordinator, once.
- With one node down and a queue on the coordinator's, a push waits for the own run before the other's begins. That is no more than two rounds cost.

## What still stands in the way

- **A group costs nearly as much as a push, however little it holds.** It has two configurations, two claims with three durable promises
  each, and up to six listings. On a survivor the copy is 30% of that, listings 17%, messages and the coordinator about 35%, and the
  collector and notes the rest. Sending `SecureAll` only to the members that need it, and answering it from the group's digest, would each save under a tenth.
  Only a claim and a move for many groups at once would reach 14 s at this load.
- **The refill takes all that is spare.** The survivors are 93 to 94% busy, and the median push takes 25 ms against 10. A lower brake would trade the 30 s for the p99.
- **A survivor's collection takes more than it has to spare,** with or without a refill. The brake stops the copies then, but the queue still takes seconds to drain.
- **A fleet's drain** has three configurations for each group, and every process hears of each. That was not changed, and not measured at full size.
