# Background work on a node that gets less than its cores

Upkeep's share stands, and the changes to a refill's pace were not kept. Two scenarios still missed their targets, and both were put down to floors that assume a whole core.
That was right for one phase of one of them.

Every figure is a single run, on seven virtual Xeon processors of a machine that was busy with builds. The measured capacity varied by a third
between runs, and the calm p99 from 32 to 362 ms. None was repeated on a quiet machine, so trust the counts more than the times.

## Upkeep after a replica has caught up

In [the second-fault scenario](bugs/hot-second-fault-fails-pushes.md) a replica has half a core. **While it catches up, no job runs at all:**
spans take two thirds of its time, and folds 10 to 12%. So no floor explains the 10 to 17 s.
Once it is current, cleaning and maintenance took 0.41 of the 0.64 cores that it got, with their limit at zero.

Each of their floors is now at most an eighth of what the process and its Git children have got in about the last second (`base/jobs/floor.go`).

| Floors | Upkeep, cores | Median wait of every third second from 10 s after the second fault, ms | Current after, s | Failed pushes |
|---|---|---|---|---|
| A quarter of a core each | 0.41 | 1,292; 801; 450; 361; 1,266; 1,169; 949 | 16 | 1,202 |
| A quarter of what it gets | 0.29 | 368; 560; 43; 80; 631; 211; 257 | 13 | 0 |
| **An eighth of what it gets** | 0.14 | 235; 169; 44; 44; 43; 35; 224 | 15 | 1,084 |

The failures follow how far behind the replica was at the second fault: 2,434, 558 and 2,685 entries. The floors do not act until later.

**Cost.** A saturated node with one core gives upkeep a quarter of its time, where it gave half. That is the share that a node with two cores already gave.
The upkeep that waited takes three times as long on the starved replica. No long run at saturation was made.

## The pace of a refill

**Wrong guess:** that [the refill on shared cores](bugs/zone-empty-restart.md) ran at its floor of 1,200 repositories a second. It ran at about 2,300.
The jobs' limit stood at 0.1 to 0.3, and the rate was 200 to that power times the floor. The limit settles at a third when one tick in twenty is late.
So the pace rose fivefold while pushes waited that often.

The floor has a fault too: it counts the cores that a node sees, even if it may use only one. "Usable cores" counts no more than `GOMAXPROCS`.

| Pace | Repositories at the looks, which are over 2 s apart | p99 until full, ms |
|---|---|---|
| As it was | 7,624; 12,808; 17,497; all | 261 |
| Only the usable cores | 7,421; 15,317; 18,420; 18,420; all | 167 |
| And never over 900 a second | All at the tenth | Void, as the calm was not calm |
| Usable cores, and the floor unless 30% of the processors are idle | All at the tenth, which is close to the 30 s allowed | 65 |
| Usable cores, and 200 to the cube of the spare part | All at the sixth | 76 |
| The same again | All at the seventh | 266, with 73 in the calm |

**None was kept,** as the second run of [the cube](experiments/refill-pace-by-the-cube.patch) showed no gain. It is the one to try on a quiet machine. It leaves the least and the greatest rate as they were. Between them it is slower:
at a spare part of 0.5 the rate is twice the least, where it was 14 times, and at 0.9 it is 48 times, where it was 118.

A refill of 16,384 groups, on nodes with a core each, varies more between runs than between these builds. "All" has the cube and upkeep's share. These are its first 36 s:

| Pushes a second | Build | Repositories copied | p99, ms | Failed pushes |
|---|---|---|---|---|
| 1,273 | Before | 18,870 | 534 | 0 |
| 1,273 | Only upkeep's share | 14,277 | 712 | 0 |
| 1,273 | All | 18,467 | 345 | 0 |
| 1,466 | Before | 12,161 | The timeout | 866 |
| 1,466 | All | 13,221 | 478 | 0 |

A zone of 30 nodes that was cut off for 20 s was back in its groups 20 s later, with all the changes and with none.
The p99 after its return was 39 ms at 130 pushes a second with them, and 802 ms at 203 without. The large fleet was not measured.
