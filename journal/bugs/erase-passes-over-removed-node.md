# `repo erase` exited 0 while a removed node's disk had the secret

State: fixed.

**Found by** the [fault runs](../fault-runs.md), for a node that was removed in the middle of a move. One that was removed while it was down kept whole replicas in the same way.

**Cause.** The gateway asked only the nodes that had not been removed, and said nothing of the others.

**Fix.** Every erasure names each removed node, until `nodes remove --wiped` says that its disk holds nothing. `nodes undrain` takes that word back, and the node then erases its copy when it starts, as any that was down does.

**Not taken.** Naming only those that still had groups would miss set-aside copies, and whatever a drained node had yet to clean from its log when it was stopped.
A node that is started while it is still removed exits, and deletes nothing: it would have only control's word for it, and its disk may be the last copy of a reopened group.

**Cost.** In a cluster that has ever removed a node, `erase` exits 1 until the operator has given `--wiped` for it, which needs level 10.

**Test.** `TestEraseNamesARemovedNodeUntilItReturnsOrIsWiped`.
