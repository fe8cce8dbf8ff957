# A fork's set-aside copy outlived the prune of another fork

State: fixed.

**Found by** the audit of storage. `erase` only named the copy.

**Cause.** A node that had left the group asked only after the fork itself and the first repository of its family. The copy may link to any relative's packs.

**Fix.** A copy has a file that names those relatives, and the node asks after them too.

A copy that an earlier release set aside is still only named. So is [a node that has been removed](erase-passes-over-removed-node.md).

**Cost.** None.

**Tests.** `TestAForksOrphanGoesWithThePruneOfAnotherForkThatItLinksTo`.
