# Git can take a node a quarter past its memory budget

State: open.

**Found by** a reading of [the limit on Git's memory](git-outside-the-budget.md).

**Cause.** A node's Gits may always have a quarter of its budget, however full its heap is.

**Fix.** None yet. Without that floor, a node with a full heap would stop every Git, and fail each blame, patch and archive. To reserve the quarter would take it from every node's caches.

**Cost.** None.

**Tests.** `TestChildrenGetNoRoomBesideAHeapThatFillsTheBudget`, which is expected to fail.
