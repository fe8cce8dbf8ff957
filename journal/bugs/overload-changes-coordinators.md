# An overload changes coordinators with no fault

State: fixed, as far as its known causes go. A node that gets no processor does still lose groups, [by design](../quick-failover.md).

**Found by** [the fault runs](../fault-runs.md), in three of eight overloads. It shows with two clusters on the same two cores of a busy machine, and
`bench fleet --repos 200 --clients 1000 --reads 0` against each for 10 s: 7 of 12 runs had from 5 to 10 claims among 16 groups. Eight runs at a fixed rate with reads had none.

**Cause,** from a build that logged each claim: the members found the coordinator overdue, mostly while it was reporting a backlog of 0.2 to 1.8 s.
A node times its writes on the threads that it is short of, so its disk seemed stalled, and writes had no allowance for the backlog.
Pings had one, but by the usual backlog, which rises later than an overload does.

**Tried.**

| Change | Runs with claims |
|---|---|
| None | 7 of 12 |
| A ping is allowed twice a backlog of over 100 ms at once | 6 of 8 |
| A write is too, and a disk is not slow within twice the usual backlog | 2 of 8 |

Both are kept. The runs are few, and the machine's other load varied. Tests: `internal/protocol/health/overload_test.go`.

**A further cause.** A process that the kernel gives no core cannot report a backlog, and was found overdue or slow while its peers queued as long.
Now a node is also allowed twice the backlog of the median other node, once that is over 100 ms.
The same load was run again, and in some runs one node was also paused for 300 ms five times:

| | Runs with claims | With the pauses | Claims in all |
|---|---|---|---|
| Before | 1 of 16 | 1 of 14 | 15 |
| After | 0 of 10 | 1 of 14 | 2 |

That is too rare to prove a gain. Before, ten of the claims were on a node that the claimant found overdue or slow. After, none was.

**Left.** In the one run, a group moved and came back, though the claimant found its coordinator steady by then. The cause is not known.

**The last cause.** A node that was silent for 500 ms counted as down even while its peers queued for longer. It is now allowed twice their backlog for that too.
That [slows the failover](stress-k40-pause-in-overload.md) from a real pause only once they queue for over 250 ms. The test is `TestANodeThatFallsSilentAsAnOverloadBeginsIsNotSoonDown`.

**Tried again** at level 10, on a busy machine: 42 of 44 such overloads had no claim. The other two had seven, and were the first of one cluster.
Its set-up had found a node slow and made five extra claims, so five of the seven may have been those groups' return. No log said why the rest were made.

**A short backlog.** One of under 100 ms excused no silence at once, so a node could be found overdue just as an overload begins. A brief pause makes such a backlog too,
and to excuse it would slow the failover from a node that keeps pausing. This is not known to be the cause of those claims.
But a pause makes a backlog on one node, and an overload on its peers too. So a node is now allowed the backlog that it last reported, as far as the median other node shares it.
The test is `TestANodeIsNotOverdueWithinTheFirstShortBacklogOfAnOverload`. Real claims were too rare before to show a gain.

**Cost.** A node that stalls or pauses while it or most others have a backlog is avoided later: by twice those backlogs, or at most a second if it is silent.
