# A follower confirmed the export of a stale replica

State: fixed. Seen once by an independent test.

**How it showed.** `quorate export` exited 0 for a follower's replica that lacked an acknowledged push, while the follower was cut off or stopped.

**Cause.** The export compared the replica only with the others of its own cluster, all of which may be behind the primary.

**Fix.** A running cluster must also serve a current read, which a follower does only once it has caught up. Its replicas are then compared again.
Stopped nodes' folders confirm nothing if their copy of the map says that the region follows or, where it says nothing, if the repository is a copy.

**Cost.** Two more requests. An export from a follower whose primary is lost exits 3 without `--unconfirmed`.

**What is left.** The folders of a primary that stopped before a forced switch cannot know of that switch.

**Tests.** `TestOnlyThePrimaryConfirmsAnExportOfAFollowersReplica` and `TestAfterASwitchOnlyTheNewPrimarysFoldersConfirmAnExport`.
