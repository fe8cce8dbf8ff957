# A drain never ended if its target could not catch up with a busy repository

State: fixed.

An outside tester found it, with `hot-drain-never-ends.sh`.

**How it showed.** A repository took 500 pushes a second, and was moved to a node with an eighth of a core. After 150 s
the drain had not ended, and that node was 17,000 entries behind. `status` said only to wait.

**Cause.** Catching up cost as much as the pushes had live, so the learner lost ground. Nothing noticed that: the
coordinator tried again for ever, and neither control nor the operator was told.

**Fix.** A node reports that it is losing ground. `status` and `nodes drain` say so, and control gives its place to
another node if one fits as well. [The design](../a-learner-that-cannot-gain.md) has the rule.

**Cost.** A node that is replaced has copied for nothing.

**Test.** `outpaced_test.go` in `internal/control/planner` and `internal/node`, `gain_test.go` in
`internal/consensus/replica`, and `TestALearnerThatGetsNoFurtherSaysSo` (`internal/tools/sim`).
