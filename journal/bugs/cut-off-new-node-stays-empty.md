# A node that was cut off for a minute as it joined stayed empty for a day

State: fixed.

A tester of this release's changes found it, with `barred-node-stays-empty.sh`. No release had it.

**How it showed.** A fourth node joined while a firewall kept it from the other nodes, though not from control. The firewall was mended
after 100 s. The node then held none of the 48 replicas, no group moved, and `status` said that all was healthy. On 0.8.0 it took its 12.

**Cause.** A node [remembers for a day](../a-learner-that-cannot-gain.md) each group that it could not catch up with, so that control
does not bring it back. It did so also if it had reached no member, or its disk had hung. Control offered it one group after another,
until it remembered them all.

**Fix.** A group that the node could not copy at all is remembered only until its disk answers and it reaches one of the members.

**Cost.** While such a fault lasts, the node keeps dialling those members. A fault that comes back costs half a minute of a stuck move each time.

**Tests.** `TestANodeForgetsAGroupOnceTheFaultThatKeptItOutHasEnded` (`internal/node`) and `TestALearnerThatGetsNoFurtherSaysSo` (`internal/tools/sim`).
