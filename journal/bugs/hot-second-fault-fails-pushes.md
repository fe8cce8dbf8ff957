# A busy repository's replica catches up so slowly that a second fault can fail pushes

State: open.

It is much smaller, but the script still fails in some runs. See "What remains".

An outside tester found it, with `hot-second-fault-fails-pushes.sh`.

**How it showed.** One repository takes 1,000 pushes a second. A replica returns after 40 s with half a core, and another
is killed 10 s later. About 19,000 pushes failed, though two of three replicas were up at every moment.

**Cause.** `share.work` judged every missed push again and wrote each entry by itself. Cleaning and merging took half of
the node meanwhile, as each class has a floor of a quarter of a core.

**Fix.** A replica takes committed entries in spans, without judging them, and checks them and their objects against the
committed ids. Cleaning, maintenance and folds wait while it is far behind.
[catching-up-in-spans.md](../catching-up-in-spans.md) has the design and every run.

**Cost.** The maintenance that waited is done in the seconds after. A span uses one core, where a replay used up to eight.
A replica no longer notices that its own rules would have judged a missed push differently. It still notices a wrong
reference or a missing object.

**What remains.** The replica is current after 10 to 17 s, where it took 29 to 31 s, and the target is 8 s. So the second
fault still finds it behind, and pushes wait for seconds. With the final code the scenario failed no push in three runs of
three on a busy machine. On another, whose host took a tenth of the processors, it failed none in one run and 2,995 in the other.
Three later runs failed 1,202, 1,084 and none. Only the speed of spans can cure that, as no upkeep runs while the replica is behind.
Once it is current, [upkeep now leaves it three quarters of its time](../background-floors.md), and pushes no longer go on waiting for a second.

**Test.** `TestScenariosOfSpans` and `TestMaintenanceGivesWayToAReplicaThatReplaysPushes` (`internal/tools/sim`),
`TestASpanStoresWhatItsPushesStoreOneByOne` (`internal/store`), and `TestUpkeepWaitsForAReplicaThatCatchesUpButNotForEver`
(`internal/base/jobs`). `BenchmarkCatchUp` (`test`) measures the cost.
`TestASecondFaultStopsNoPushWhileAReplicaCatchesUp` (`internal/tools/sim`) is expected to fail. It makes the catching up slow, and shows that a push then outwaits its client.
It does not measure the real speed.
