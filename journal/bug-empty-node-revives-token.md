# After `control restore`, an empty node confirms a revoked token

State: open. Found by the second independent test of recovery, in [the fix for a restored control](bug-restore-revives-revoked-token.md).

**How it shows.** Control, the state folders and one node's disk are lost, and control is restored from before a revocation. If that node starts first, the revoked token works until a second node is up.
So it does if the first node had missed the revocation.

**Cause.** A recovering control counts together with the nodes that are up. An empty node has its tables from that very control.

**Considered, and not built.** Giving such a node no weight locks the operator out when it and one survivor are all that is left. A gateway that started with no saved map could
instead wait until control notes a copy from a node that has data.

**Test.** `TestAnEmptyNodeConfirmsNoRightsOfARestoredControl`, expected to fail.
