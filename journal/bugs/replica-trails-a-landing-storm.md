# A returning replica trailed a storm of landings that filled the cores

State: fixed. Found by the row `rejoin-land`, after [the throttle was removed](../rejoining-a-storm.md).

**How it showed.** A replica returned while landings saturated the servers' cores. It took one snapshot after another, and was current after 16 to 37 s, or only as the storm ended. No push failed.

**Causes.** To send an entry, its source decoded all of it again for each of its 256 packs. The replica decided each landing again, at its live cost. And from 2,048 landings behind it took snapshots, which are no quicker than the storm.

**Fix.** A view keeps the entry that it last decoded. A replica [redoes a landing from its outcome](../landing-index.md#redoing-a-landing), and counts it like any push when it chooses a snapshot.
It asks for the throttle only if it would need over 30 s. [The journal](../rejoining-a-storm.md#without-the-quadratic-pull) has the runs.

**What is left.** Where all the servers share three saturated cores it still takes 12 to 19 s, and may be throttled after ten.

**Wrong guess.** That a replay was slow only for the replica. It was idle in half of the samples, probably as it waited for its source.

**Cost.** None. The rules that timed replays are gone.

**Tests.** `TestAReturningReplicaOnlyRedoesTheLandingsThatItMissed` and `TestAViewDecodesAnEntryOnceForAllItsPacks`.
