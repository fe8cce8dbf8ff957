# Stock Git's memory is outside the node's budget

State: open.

**Found by** a reading of the manual's limits.

**How it shows.** One Git process may take 2 GiB and more, whatever `memory_bytes` is, and [stacked folders](bug-contents-make-a-repository-unclonable.md) made one do so. In a smaller container the kernel then kills.
Git is marked to go first, and a clone whose Git is killed before it has written is made without it. But a container that is killed as a whole loses its node, which is one fault like any other.
No run in a container with a memory limit was made.

**Cause.** The limit must hold the largest delta that a push may bring, with its base. A job that does not fit also starts, one for each class, so that every job ends.

**Tried.** No change was made. A limit of what the budget leaves would fail, on every replica alike, repacks that work today because the node seldom uses all of its budget. It would not bound several processes together either.
That takes a cgroup for the children, which [containers seldom delegate](stored-content.md#limits-on-git).

**Tests.** `TestGitStaysWithinItsNodesBudget`, which is expected to fail, and the case `killed` of `TestContentsThatNoNodesGitCanPackAreCloned`.
