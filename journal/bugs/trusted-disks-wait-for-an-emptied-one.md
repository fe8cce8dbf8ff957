# With trusted disks, nodes wait ten seconds for a disk that was emptied

State: fixed in the simulator's model. The nodes were right. Found by the simulator, in about one seed in 300,000.

**How it showed.** Several members restart, and learn of an entry from one whose disk is then emptied. They refuse that repository until their ten seconds of patience are over, while the model expected them to serve.

**Cause.** The model excused a member that lacks an entry only while some node was unhealthy. But a member is a disk, and a healthy node on an empty folder is not that member.

**Why the nodes must wait.** They see the same if that node's volume is only late, and one of their own disks was put back to before an acknowledged push. Serving at once would then give its position to another push.
The ten seconds are those in which a gateway can show that a trusted disk is old, as [the guarantees](../../docs/guarantees.md#limits) promise.

**Fix.** With trusted disks, the model counts such a member as away, unless its disk is known to have failed. The excuse ends when the nodes' wait does, which a scenario bounds.

**Cost.** None.

**Tests.** `TestScenariosOfAnEmptiedHolder` plays both histories, and fails with the earlier model. A mutant that does not wait splits a commit in the first. The old seeds no longer replay, so the scenario was built from the notes on their traces.
