# In an overload, one paused node of three gave `no quorum`

State: fixed, as far as its causes are known. The false `no quorum` had five causes, and the slow failover another.

**Found by** [the fault runs](../fault-runs.md), and given a script by the independent stress test: two clusters on two cores, 1,000 clients pushing to each,
and one node at a time paused for 7 s. Up to some hundreds of pushes were told `no quorum`, and some that their outcome was unknown.

**Causes,** from a build that logged each node's state at every such refusal:

1. The majority's backlog was the median of three, and the paused node's was zero. With one live node at 2.4 s and the other at 0.1 s it was 0.1 s,
   though every push needed both. So the gate held little back, and a timeout was not blamed on the queue.
2. The queue was looked at only at the moment of the timeout.
3. Members wait four of their recent round trips before they give up a coordinator. After an overload one member stayed loyal to the paused node
   for 4 s, with both live nodes idle. That is all the time that a push has.

**Fix.** A node that does not answer counts as having the longest backlog. A timeout is `busy` if a majority is up and had a long queue in the last five seconds.
While members say that they keep a coordinator which does not answer, a push gets up to 7 s more. In either case a push that may have applied is
sought for up to 30 s. Tests: `TestOneNodesQueueIsTheMajoritysWhileAnotherIsSilent` and the others of `internal/consensus/router/queue_test.go`. The script then passed its six pauses.

**Wrong guess.** With the first two fixed, the second pause still failed, and the slow repair of the node that had been paused first was blamed.
Its metrics showed that it had caught up seconds before.

**A fourth cause.** On a machine whose cores were all oversubscribed, two of seven later runs failed, with 96 and 19 refusals in the gateways' logs.
In those that were read, the members had kept the paused coordinator until it woke. They count only the silence that they have lived through, which was as little as a third of the time,
and were waiting for up to 4.8 s of it. Meanwhile the group's work waited at the gateway, so the nodes reported no long backlog.
Now a search for a coordinator that the members hold up for over 300 ms counts as a queue. Test: `TestTimeLostInASlowFailoverIsNotCalledNoQuorum`.

**A fifth cause.** With that fix, one of nine runs on the same machine still told three pushes `no quorum`, at the advertisement. That build did not log its state.
But probes had been seen to take 750 ms while pings took 56 ms, and slow probes did not count as a queue. Now they do, for five seconds after a probe
was answered while their running mean was over 300 ms. Test: `TestAQueueThatOnlyProbesShowIsNotCalledNoQuorum`.
The script then passed four runs of four, each of six pauses, with its clients on two cores of a busy machine. No gateway's log had a `no quorum`.

**The slow failover.** Eighteen more pauses gave no `no quorum`, but pushes still timed out. A build that logged each verdict showed that members took 2 to 4.5 s to give up the paused node.
They allowed it twice its own backlog and twice the others', though messages pass a backlog. Now a node is overdue at most a second beyond its round trips. It counts as down no sooner than before, so this costs no quorum.
In the twelve pauses whose logs were then read, members took 1.1 to 2.2 s, and in all 24 no push that had been sent timed out. Test: `TestNoOverloadExcusesASilenceOfAllAPushsTime`.

**Two more wrong guesses.** Less patience was thought to change coordinators in an overload with no fault. In those logs no running node was overdue by that bound.
And most of the script's timeouts, "not sent", come with no pause too: its clients wait for one of a repository's 64 writers. With `--writers 1000` there were none.

**Seen once more, with no pause.** In one overload, ten pushes were told `no quorum` while no node was down. That build did not log why, and 68 overloads with one that did never showed it.
The machine's disk was shared with other tests, and may have stalled. Tests with a made-up clock then showed three more ways to those words. All are closed, but none is known to be the cause:

- A queue was looked for only when a call was late, and a queue puts that off by up to two of a read's three seconds. One that ended meanwhile was never seen.
- A queue was remembered for five seconds of wall time, while deadlines leave out a gateway's own pauses. Test of both: `TestAQueueThatEndsBeforeACallIsLateIsRemembered`.
- A read that waits eight seconds for a recorded entry forgot a queue of its first three, and said that the majority which had answered it was not answering. Test: `TestAReadThatWaitsForARecordedEntryEndsWithItsTrueCause`.

**It no longer shows.** At level 10, on a machine whose load reached 90, no push was told `no quorum` in 48 such overloads with a pause or in 44 without one.

**What is left.** An overloaded cluster that loses a node tells more pushes `busy`. A second node that [gets no core](overload-changes-coordinators.md) for long enough counts as down.
A process that wakes takes its own pause for a round trip, and so for some seconds is slow to call a peer down, though not to call it overdue.

**Cost.** A push whose group is overloaded or failing over may hear later that it failed. While one node is silent, one busy node is enough to hold calls at the gate.
The mean is over all groups, so while a gateway's probes are slow, a group whose nodes answer pings but cannot form a quorum is called `busy` too.
