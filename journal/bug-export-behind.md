# An export of a replica that is behind exits 0 if no cluster answers

State: open. It is fixed wherever the folder or a running cluster can tell.

**Found by** reading the manual, which admitted it.

**Fix.** `export` asks the cluster, if `--dir`, `QUORATE_URL` or the place of the data folder names one. It fails if any replica that answers has other references at a later position, which needs no quorum.
It also fails if the folder's own copy of the map shows that the disk was still being filled, or had left the group. It already failed for a recorded entry and for a known divergence.
The result says whether a majority confirmed it, and with `--dir` it fails unless one did.

**What is left.** A member's folder, when no replica that has the later push answers. A node that stopped before a push has the same bytes as it would if no push had come, so nothing that reads it can tell.
A node that has heard of a later entry and stops before it has recorded that is in the same case: it keeps that word only in memory.
Failing every such export would fail the last resort of one surviving disk, and every export of a cluster that is stopped. A node's configuration has no token, so it gives no way to ask.

**Cost.** An export waits up to 10 s for a cluster that does not answer.

**Tests.** `TestExportOfAReplicaThatIsBehindFails` and `TestExportOfADiskThatIsNoMemberFails`. `TestExportOfAReplicaThatIsBehindFailsWithNoCluster` is expected to fail.
