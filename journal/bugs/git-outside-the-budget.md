# Stock Git's memory is outside the node's budget

State: fixed.

**Found by** a reading of the manual's limits.

**How it showed.** One Git process could take 2 GiB and more, whatever `memory_bytes` was. A monorepo's repack took over 3 GB beside a budget of 2 GiB.

**Cause.** Clones, merges and repacks needed Git, so its limit had to hold the largest repository and the largest delta.

**Tried.** A whole budget as each Git's limit (`ulimit -d`). With 128 MiB, a repack of Git's own history failed. With 512 MiB, `index-pack` failed on two versions of a file of 300 MB.
Nor does such a limit bound several processes together. That takes a cgroup, which [containers seldom delegate](../stored-content.md#limits-on-git).

**Fix.** The node [makes clones and merges itself](../reachability-indexes.md), and can repack and scrub without Git. So it can afford to stop one.
Every 10 ms it adds up its Gits' anonymous memory. It stops the largest if they do not fit beside its live heap, and otherwise lowers its collector's limit by as much.

**Left.** Gits could always have a quarter of the budget, which is [fixed since](git-passes-a-full-budget.md). A node that gets no core for long may act late.
A blame, patch, merge or archive that does not fit fails, with an error that names `memory_bytes`. No run in a container with a memory limit was made.

**Tests.** `TestGitStaysWithinItsNodesBudget`, `TestGitsTogetherStayWithinTheirContainer` and `TestARepackWithoutGitKeepsWhatIsReachedAndNoBaseThatIsNot`.
