# Answering 300 racers

This decision stands, and misses its target of 0.7 of the last release's p99.

## The problem

The first version answered 300 racers sooner than later ones. [cost-of-the-fixes.md](cost-of-the-fixes.md) suspected the read of history that [a loser needs](bugs/applied-push-told-stale.md).
Reading the code and a profile showed what a loser had come to cost:

1. Its cached view let it go on, so the gateway began its answer, in a write of its own, and sent its pack to the coordinator.
2. Once it had lost, the gateway asked a majority how far the repository was, even if it had just done so.
3. It then read the newest entries, which it shared only with losers that asked at the same instant.

## What changed

- A gateway submits one push at a time from one old value. The others wait up to 50 ms, and if it wins they take a current view, which rejects them.
- A push that a current view has rejected searches back from that view's place.
- The newest run of entries is cached under the id of its last entry.

They were timed only together, in alternated runs of 4 s on a quiet machine of 32 virtual processors.

| | Before | After |
|---|---|---|
| p99, ms | 25.1, 24.6, 24.2 | 22.3, 22.3, 23.0 |
| Median, ms | 16.4, 18.6, 18.5 | 16.4, 17.0, 16.1 |
| Processor time for a round, ms | 101, 120, 118 | 101, 104, 107 |

That is 0.91. We had expected a quarter, as the nodes had been that much of the profile.

## Two more faults

The access log showed that at one gateway every loser still had a time for `commit`, and none for `locate`.

- **Only the winner's gateway held its racers back.** At any other, the first push lost, and that let all the rest go to the coordinator with their packs. They now take a current view too. A round of 300 submits 2 to 6 pushes.
- **A crowd got two threads.** The loop's runners followed the cores that the process had used in the last 20 ms, which after a pause is none. That limit now holds only while its tasks take longer than the processor time that it gets.

These were timed together, and with the [smaller changes](capacity.md#smaller-changes) for the capacity, in alternated runs of 4 s on the quiet machine. The host stole at most 0.6%.

| | `6adb15dc` | `0307f96b`, with idle switches for experiments |
|---|---|---|
| p99, ms | 34.8, 20.4, 21.2 | 17.2, 18.8, 18.6 |
| Median, ms | 20.4, 16.9, 17.2 | 14.8, 14.8, 14.0 |
| Processor time for a round, ms | 142, 113, 113 | 103, 96, 96 |

That is 0.88. The generator itself starts its last racer 5 ms after the round is due, and that counts toward the wait.
On six cores, advertisements were answered until about 11 ms into a round, and the winner at 9. A loser then waited 1.4 ms for its read, and the last was answered at 17.
So the tail is the gateways' own work on 600 requests, and no longer the cluster's. Starting runners by the queue's length, and not by its wait, has not been timed.

## What is left

The profile is flat. On a busy machine, the push's own steps are 8% of the servers' time, and system calls a fifth or more. A racer needs two HTTP requests, a quorum read for its advertisement,
the winner's commit, and a quorum read after that. In a crowd each of those reads took 2 to 5 ms, most of it in the gateway's own queue.

The last read could go if the winner's answer stood for the losers'. It cannot: that answer may be late, and the reference may have returned to the old value before a loser's push arrived.

## Waking sooner for a crowd

After a round's pause the loop is thrifty, and a node's answer may wait 1.5 ms behind the racers. [Three switches](experiments/capacity/crowds.patch) ran alternately for 3 s each, on `2d568ce2`. The stolen part is in brackets.

| | p99, ms | Median | Processor time for a round |
|---|---|---|---|
| As it is | 18.3 (0.5%), 21.6 (3%), 21.0 (2%) | 13.2, 17.4, 16.1 | 87, 107, 111 |
| Another runner for every four tasks in the queue | 19.0 (0%), 25.6 (13%), 21.6 (2%) | 12.6, 16.7, 16.4 | 117, 120, 118 |
| That, always eager, and messages first unless at the peak | 14.8 (0%), 22.5 (19%), 19.2 (1%) | 11.7, 16.9, 13.8 | 116, 151, 121 |

Runners by the queue's length gain nothing. The other two together gain 9 to 19% in the clean runs, which might reach the target. They are not in the product, as neither was timed by itself or under a flood:
an idle fleet cannot afford to be always eager, and messages that go first make smaller batches.

[A narrower form](experiments/capacity/ending-a-rest.patch), on `001c2206`, makes a resting process eager once 16 tasks queue, and puts messages first only while it is eager. It was not timed on a quiet machine.
On four cores, which the generator shared and so left nothing idle, the p99 was 31.6 and 39.3 ms with it, against 35.6 and 34.2.
