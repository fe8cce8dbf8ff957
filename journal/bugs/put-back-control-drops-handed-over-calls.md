# Control that was put back to before a switch dropped the calls that were handed over

State: fixed. Found by reading the code, as a sibling of [the skipped calls](cluster-webhook-skips-owed-calls.md).

**How it showed.** After a failback with a call owed to the cluster's webhook, control was put back to a copy from before it. The webhook never heard of the push.

**Cause.** That copy had a checkpoint from the region's earlier time as the primary. Calls went on from its cursor, but the feed makes no calls for another region's pushes.

**Fix.** The region's record, which the other processes give back to control, names the last term that left a backlog. A key that only control has names the last term
whose backlog went into the checkpoint. If that is behind, the checkpoint counts as lost, and every repository is owed its history.

**Cost.** Repeats, as after control's loss. A switch makes one more write to control. An earlier release drops the term when it writes the record, and the check is then not made.

**Test.** `TestABacklogThatWasHandedOverOutlastsControlBeingPutBack`.
