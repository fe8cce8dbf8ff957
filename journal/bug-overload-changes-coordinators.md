# An overload changes coordinators with no fault

State: open. It is rarer than it was.

**Found by** [the fault runs](fault-runs.md), in three of eight overloads. It shows with two clusters on the same two cores of a busy machine, and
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

Both are kept. The runs are few, and the machine's other load varied. Tests: `internal/consensus/health/overload_test.go`.

**Left.** In the one remaining run that was looked at, the coordinator was overdue with no backlog left of its last report. A process that the kernel gives no core
looks just like one that is paused, and waiting longer for it would slow the failover from a real pause under load.
`TestANodeThatFallsSilentAsAnOverloadBeginsIsNotSoonOverdue` shows that, and is expected to fail. No push was told `no quorum` in the six runs whose failures were read.

**Cost.** A node that stalls or pauses while it has a backlog is avoided later, by twice that backlog. It is found down as soon as before.
