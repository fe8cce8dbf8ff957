# A refill on few processors is slow, and delays pushes

State: open.

An outside tester found it, with `zone-empty-restart.sh`. The refill is no longer slow, but it still delays pushes.

**How it showed.** Three nodes share two cores, and hold 20,000 small repositories at two fifths of their capacity. One
starts again with empty folders. The refill took 45 to 50 s, and the p99 of pushes was 400 ms or more. Most runs failed no
push, but three failed 1,300 to 3,800.

**Causes that are removed.** Every group was [joint meanwhile](refill-refuses-what-two-nodes-serve.md), so each push cost
more. Each node also went through all of its groups after every change of the map, and through all the repositories that
it was behind on every 50 ms. [That work now follows what has changed](../cost-follows-the-change.md), which also has its cost.

**What is left.** On a quiet machine, `1b342773` was full after 16, 14 and 15 s, and failed no push. The p99 meanwhile was
225, 156 and 119 ms, where the script allows 100, 112 and 100. With the start put off for 6 s, the kill alone gave at most
39 ms in any second, so it is the copying that delays pushes.

**Likely cause.** It has not been proved. The copies take the two cores from half busy to over four fifths, and each node
has one thread, so a push waits for the kernel at every step. The pace cannot fall below 25 batches a second for each
core that a node sees, and all three see both. That is 1,200 repositories a second, and about 700 would end in time.
But a later run copied about 2,300 a second, so the floor is not all: the pace also rises while pushes wait.
[Slower paces were tried](../background-floors.md), on a machine that was too busy to show a gain.

**Tests.** These count work, and fail without their fixes: `TestTheWorkOfARefillsStepDoesNotGrowWithTheGroups` and
`TestAReviewAfterARestartLooksAtNoGroupForWhichNothingHasHappened` (`internal/consensus/recovery`),
`TestRepositoriesThatOnlyKeepEntriesAreSeldomSwept` (`replica`) and `TestSmallBatchesShareATurnOfThePace` (`repair`).
The first looked at 3.6 million configurations with 16,384 groups and at 7,610 with 40, and now looks at as many in both.

`TestARefillTakesLittleOfTheProcessorsThatPushesWaitFor` (`internal/node`) computes the floor's share of a core, and is
expected to fail. Only the script shows the delay.
