# A reader of the cluster's feed kept undone pushes until the repository's next event

State: fixed.

**Found by** reading the manual, which admitted it.

**Cause.** The only sign of a reopening was the jump in a repository's next position. An idle repository gave none, nor did one whose
creation was lost.

**Fix.** A cursor counts the reopenings that its reader has been told of. One that is behind gets 410, with a cursor for the same place, so
no event is left out. The cluster's webhook gets `lost_through` for each repository of a reopened group.

**Not taken.** A `gap` event for each repository cannot name those that no survivor has.

**Left as they are.** A node's wrong clock can trim its change log early, and a cursor of the first release gets 410 once all its disks are
gone, since nothing else in it names the cluster. Both are answered with 410, so no reader is misled. A repository's own webhook still
learns of a reopening only from its next event.

**Tests.** `TestAReaderIsToldOfAReopeningOnceAndMissesNothing`, `TestTheClustersWebhookIsToldOfAReopeningOfAnIdleRepository`.
