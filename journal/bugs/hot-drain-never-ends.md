# A drain never ends if its target cannot catch up with a busy repository

State: open.

An outside tester found it, with `hot-drain-never-ends.sh`.

**How it shows.** A repository takes 500 pushes a second, and is moved to a node with an eighth of a core. After 150 s
the drain has not ended, and that node is 17,000 entries behind. `status` says only to wait.

**Likely cause.** `copying.end` never counts an attempt that has timed out, and nothing chooses another node or tells
the operator. The throttle, which should let the learner gain, [lowers no rate](hot-throttle-only-delays.md).

**Fix.** No fix has been tried.

**Test.** `TestAMoveGivesUpOnALearnerThatGetsNoFurther` (`internal/tools/sim`) finds the move unchanged after five
simulated minutes. It is expected to fail. The simulator has a model of control, which a fix in the planner must change
too.
