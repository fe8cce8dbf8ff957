# Git can take a node a quarter past its memory budget

State: fixed.

**Found by** a reading of [the limit on Git's memory](git-outside-the-budget.md).

**Cause.** A node's Gits could always have a quarter of its budget, however full its heap was. Without that floor an overload would have told each patch that its contents are too costly, which is final.

**Fix.** The floor is gone. A Git of under a quarter that has to be stopped counts as `busy`, so the read goes to another replica, and a client may try again. Maintenance and clones do without Git, as before.
A refusal also starts a collection, as the heap's measure may be from before an overload ended.

**Not taken.** To reserve the quarter would take it from every node's caches.

**Cost.** A node whose live heap is over about three quarters of its budget runs no Git. [One long history](long-history-crowds-out-git.md) could bring that about.

**Tests.** `TestChildrenGetNoRoomBesideAHeapThatFillsTheBudget`, `TestAGitThatOthersCrowdOutIsToldBusy`.
