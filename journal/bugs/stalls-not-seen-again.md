# Four failures of older builds that were not seen again

State: not reproduced.

**Found by** [the fault runs](../fault-runs.md#still-open), and by an outside review. None had a known cause or a recipe.

**Tried** once each on real processes, on one machine that other work kept at six to twelve times its cores. The loads are far below those at which the failures were seen, so this does not show that they are gone.

| What had been seen | The run | Result |
|---|---|---|
| Five replicas with two faults refused a request | `bench fleet` at 60 pushes a second for 100 s, while pairs of the five nodes were killed for 6 s and paused for 7 s | None of 5,913 pushes and 36,657 listings failed. The slowest took 3.6 s |
| An emptied disk held pushes for 7.6 s, or failed them | 150 a second on 100 repositories for 40 s, with one disk emptied | None failed, and the slowest took 0.9 s |
| Calm starts stalled for five seconds | Three starts of that load | None failed, and the slowest took 0.9 s |
| A replica stayed stale for as long as a landing storm lasted | 200 bots at 950 landings a second, with two cores a process and one node down for 10 s | The storm was slowed for it, and it was current within 13 s. No landing failed |

**Tried again** at 400 pushes a second on 200 repositories for 90 s, once each, on 20 cores that other work shared. No request failed, no promise was broken, and `verify` passed.

| What had been seen | The run | Slowest push |
|---|---|---|
| A refill failed pushes | One disk of three was emptied, and the other two also took 1,506 landings a second from 200 bots. The cluster was healthy 48 s later, at about the load's end | 0.48 s |
| Five replicas refused | Two pairs of nodes were each killed for 6 s, and paused for 7 s | 0.44 s |
| Calm starts stalled | The first ten measured seconds of both runs | 0.19 s |

[The slowing of a storm](../rejoining-a-storm.md) is bounded on purpose, so a lastingly slow node can still stay behind one. Otherwise that node would set the repository's pace.
