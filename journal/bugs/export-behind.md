# An export of a replica that was behind exited 0 if no other replica could be asked

State: fixed. That a lone disk cannot tell stays a [limit](../../docs/guarantees.md#limits), but such an export now exits with 3.

**Found by** reading the manual, which admitted it.

**Fix.** `export` asks the cluster, if `--dir`, `QUORATE_URL` or the place of the data folder names one. It fails if any replica that answers has other references at a later position, which needs no quorum.
It also fails if the folder's own copy of the map shows that the disk was still being filled, or had left the group. It already failed for a recorded entry and for a known divergence.
The result says whether a majority confirmed it, and with `--dir` it fails unless one did.
If none did and `quorate up` made the folder, it reads the other stopped nodes' folders too, and fails if one has later references or has recorded a later entry.

**What is left.** A member's folder, when no replica that has the later push answers or lies beside it, as on real machines. A node that stopped before a push has the same bytes as it would if no push had come, so nothing that reads it can tell.
A node that has heard of a later entry and stops before it has recorded that is in the same case: it keeps that word only in memory.
A node's configuration has no token, so it gives no way to ask.

**Why one disk cannot tell.** Stop one node of three, and copy its folder. In one run the other two then acknowledge a push, and in another they do not. The copy is the same in both, since it was made before they differ.
An export that reads only the copy must give both the same exit code.

| Option | Why not |
|---|---|
| Exit 1 whenever nothing confirms the replica | Every export with no cluster would fail, which is the case that the command is for. `--dir` gives this to whoever wants it |
| Acknowledge a push only once every replica has it, or has noted that it is behind | One dead node would stop all pushes |
| Note on the disk that the node stopped cleanly and current | The others can take a push a moment later |
| Have the node keep what it has heard of later entries | It hears nothing while it is down or cut off, which is the usual way to be behind |

So an export that nothing confirms writes its copy, says why it is not confirmed, and exits with 3, unless it is given `--unconfirmed`. It used to exit with 0.
The folders of a majority of stopped members also confirm it.

**Cost.** A script that exports a lone disk needs the flag. An export waits up to 10 s for a cluster that does not answer. A node cannot start in the moment in which an export reads its folder.

**Tests.** `TestExportOfAReplicaThatIsBehindFails` and `TestExportOfADiskThatIsNoMemberFails`. `TestExportOfAReplicaThatIsBehindFailsWithNoCluster` holds that a folder in its place fails, and that a lone copy says what it could not confirm.
