# Sharing a gateway and a node

This design has been replaced by [a fair queue on the loop](fair-queue.md), and by [jobs](long-work.md).

The first version had about nine throttles, most added for one row of a benchmark. The [storm brake](experiments/storm-brake) could hold only one
repository, took 3 ms for calm on every machine, and under overlapping faults `busy` was most of the failures. Package `admission` replaces them.
The goal was that a quiet repository's p99 stays within twice calm beside any trouble. The second goal, which turned out to be the harder one,
was never to fail or delay a request that a server with no admission would have served well.

Figures here come from `scripts/targets` on a shared 32-core AMD EPYC virtual machine under heavy other load, one run each, so take them as sizes.

## What did not change through the rounds

- **A fair queue,** by repository and then by subject. A free turn goes to the repository that holds the fewest and has had the fewest of late.
- **One signal:** how much longer small calls of idle repositories take than when this process is calm. It sees a queue wherever that is: in Go's
  scheduler, a socket, a node or a disk. Only calls of repositories with nothing else in progress count, so a repository that is slow only because of itself is left alone.
- **Separate turns for each class on a node.** Staging first had a throttle of its own, which refused after 30 s. Sharing the clones' turns
  would have put a push behind minutes of packing, so it became a class.
- **A turn lapses** when its call waits for something, such as a lost quorum. Otherwise a third of the groups being down would use up all the turns.

## Round 1: a limit that always follows the signal

The gateway's number of calls in progress moved to keep the slowdown at 1.5. On a model of the cluster with a fixed capacity this was perfect.
On real processes it collapsed on noise: in the `silent` row, 20% of requests were told `busy`. A delay that has another cause does not
shrink with the limit, so the limit fell to its floor and stayed there.

## Round 2: blame only a surge

The limit heeded the signal only if half as much work again was arriving as usual, and gave up after a second at its floor. That cured `silent`.
But it failed its second goal badly, on 6 cores:

| `saturated` | Pushes/s | p99 | Processor time a push |
|---|---|---|---|
| With the limit | 2,303 | 4.1 s | 2.2 ms |
| With none | 4,815 | 1.4 s | 1.2 ms |

Our wrong guess was in the model: **the cluster's capacity is not fixed.** It batches its syncs, messages and reads, so it reaches its capacity only at tens of times
its calm delay. Any limit that keeps the delay low halves the capacity. Worse, a load above half of the capacity then never leaves the limit, as work keeps waiting.
The `steady` row lies just there, and it collapsed in its first minute. A wider tolerance for loads spread over many repositories mended `saturated`, but not that trap.

## Round 3: no limit, unless there is a cause that a limit cures

A gateway now starts as a plain server. It limits only for a storm or an overload (`overload.go`), spares quiet repositories altogether, and treats every
limit as an experiment that it lifts if work piles up which the cluster could have served. These were the steps, on 8 cores. The cells are the quiet repositories' p99 over calm.

| Step | `storms` | `overload` | What we saw |
|---|---|---|---|
| Round 2, on 6 cores | 5.4 | 2.8 | |
| The limit ends after 1 s with nobody waiting; at least 2 turns; 6 cores | 2.5 | 32 | Clients that take gateways in turn all pile up at one. The other saw a lull, ended its limit, and got the whole flood |
| It ends after 5 s with no crowd; at least 1 turn | 2.0 | 142 | The storms were refused 531 pushes. In `overload` the limit was lifted and did not return, as a backlog that has used up the clients' connections does not grow. This is about what a plain server gives: a p99 of 940 ms |
| 64 times calm is an overload too; the limited keep a quarter of the capacity | 5.3 | 7.9 | Nothing of the storms failed, but that floor kept the processors full |
| An eighth; a read decides what to ask for after its wait | 0.8 | 5.5 | The limit held through the whole run. The tail in `overload` fell in seconds when other work took the servers' cores |

The last step came from a profile. Half of the nodes' time in a storm went to listing changes, because each reader noted its cached position
before it queued, and a second later asked for a second's worth of changes that the gateway already had. A queue can make the work behind it dearer.

A storm of API reads on a noisy machine showed one more fault. The limit sank to one turn, and the busier repositories of an ordinary fleet beside it, which
were not quiet either, waited up to 7 s. A storm's limit now applies only to repositories with many calls in progress at once.

Two tests on the model found traps before any benchmark did. After a stall, the draining backlog looked like a new overload, and the limit then stayed for a minute.
And a running mean lags behind a sudden storm, so the capacity was underrated and a load that the cluster could serve was refused for good.

## On a quiet machine

One run each of 8 s, with the servers on 8 cores, at commit `d69abdb`. The cells are the quiet repositories' p99 beside the trouble. None of their requests failed.

| Row | `6df6f7f` | `d69abdb` |
|---|---|---|
| `storms` | 433 ms, 49 times calm | 11.8 ms, 1.7 times. The storms got 1,993 pushes/s in place of 4,958 |
| `lost-quorum` | not run | 7.5 ms, 0.9 times |
| `overload` | 719 ms, 115 times; p50 279 ms | 619 and 373 ms, 67 and 41 times; p50 10 and 7 ms |

`overload` misses its target. That commit took an overload for a passing stall whenever no more was arriving than the cluster had served, and so tried
lifting the limit. But a saturated gateway reads requests only as fast as it serves them, so a true overload looks just like that. The rule is gone.
Without it, four runs on the shared machine gave 3.6 to 16 times calm, and the row has not been run again on a quiet one.

## Options that lost on paper

- **A limit for each repository only.** A hundred busy repositories with one call each still fill a small cluster.
- **Priorities instead of a limit.** A quiet call waits in Go's and the kernel's run queues, which have no priorities that we can set for one request.
- **Refusing by rate.** No rate is right for two machines, and Git does not retry.

## A limit of one

On two cores `TestRandomFaults` sometimes ended with `busy`, after waits of 10 s, on a cluster that had recovered. A trace of the detector showed why.
One repository's backlog from the outage was taken for an overload. Other work, which the limit spares, kept the cluster about twice as slow as calm. That is too slow for the limit
to rise and too quick for it to look futile, so it sank to one call at a time. The shortfall was a tenth of all calls, too little to lift it.

Widening the limit whenever work risks a refusal broke the quiet repositories' bound in a true overload. So it is widened only if it has sunk to almost nothing, or if
most of the work passes it by. We could not make the model wander into that state, so its test starts there.

## What it costs

The protected state is wasteful. In `overload` the busy repositories get a quarter to a half of what the cluster could serve them.
A storm of clients that wait for each answer is slowed although nothing of it would have failed. That is the one place where we
delay what a plain server would have served, and it happens only while quiet repositories are there to gain.

## The cost of a connection

Each `git` command makes a TLS handshake and gets a 401 first. In a profile of that mode, 29% of the gateway's time is the handshake, half of it the key
exchange and the signature, and most of the rest is system calls and waking threads. Nothing of ours stands out.

The generator speaks HTTP/1.1, but real Git asks for HTTP/2, and got it. With Git 2.39, eight clients and two alternating runs, the gateway's time was:

| | A push | A fetch with nothing new |
|---|---|---|
| HTTP/2 | 3.8 and 3.4 ms | 3.1 and 3.3 ms |
| HTTP/1.1 | 2.8 and 2.9 ms | 2.7 and 2.5 ms |

So the gateway now prefers HTTP/1.1. Turning off session tickets and small first records showed no gain above the noise; we kept tickets, which long-lived clients use.

With the generator on a quiet machine, a push and its five reads cost the gateways 5.4 ms on kept connections and 8.7 ms on new ones. For `6df6f7f`,
which had a hand-written HTTP parser and logged no reads, the figures were 4.5 and 8.1 ms.
