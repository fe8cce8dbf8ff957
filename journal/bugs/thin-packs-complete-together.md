# Replicas held pushes for a second as they completed a thin pack together

State: fixed.

An outside tester found it, while timing one busy repository for `hot-second-fault-fails-pushes.sh`.

**How it showed.** With a core for each node, the p99 was 680 to 1,080 ms in the second in which a thin pack was completed, in 12 of 12 runs.
That came every 131,072 objects, or about 25,000 pushes.

**Cause.** An execution trace shows 0.9 s in which the completion has four fifths of the processor, and the loop a twentieth. The work sorted,
mapped and copied all the objects without giving way. It was a job, but a job is paused only where it calls its meter, and an entry that is
only copied calls none. It also read and checked the pack's index three times. All replicas fold the same objects, so all did this after the same push.

**Fix.** Sorts and long loops over a pack's objects give way (`loop.Sort`, `loop.Steps`), as do the assembling of any pack, the writing of its
index and long scans of the database. The completion calls its meter as it writes, and reads the index once. Each thin pack is full at a size
of its own, which follows from its random name. [background-work.md](../background-work.md) has the figures.

**Cost.** A thin pack is an eighth smaller on average, so there are a seventh more to merge.

**Tests.** `TestCompletingAThinPackOfWholeObjectsHeedsItsJob`, `TestThinPacksThatGetTheSameFoldsAreFullAfterDifferentOnes` and `TestALongSortGivesWay`.
