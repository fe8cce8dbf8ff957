# `verify` called sound replicas on full disks damaged

State: fixed.

**Found by** the independent test of storage. No byte had been touched.

**Cause.** The check failed for lack of room for Git's folder, and the gateway took every failure for damage.

**Fix.** Without room the node checks the objects by itself. A check that fails for any reason but the replica's data gives the new state `unchecked`, and `verify` still fails.

**Cost.** The API has one more state of a replica.

**Tests.** `TestAFullDiskIsVerifiedWithoutGit`, and the case `unchecked` in the handlers' test of `verify`.
