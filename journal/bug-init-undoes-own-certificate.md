# Adding a machine undid the edits of cluster.json

State: fixed.

**Found by** the second independent test of the operator's tools. With a certificate of the operator's own, every command then failed.

**Cause.** `init` rewrote the file, and kept only its token.

**Fix.** It keeps `ca` as it is, and keeps the URLs if any is not one of the plan's. The first version did that for `up` too, and the upgrade test, which moves a cluster to other ports, caught it.

**Test.** `TestInitKeepsEditsOfClusterJSON`.
