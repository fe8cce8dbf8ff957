# `from` sent a merged branch again in full

State: fixed. Found by the independent test of clients.

**How it showed.** A fork had merged a release branch whose tip was older than the newest 256 commits. The target lacked 450 bytes, and the update was refused for its quota or as over 256 MiB.

**Cause.** [The search for common commits](clients7-from-resends-whole-branch.md) went on only from a page's last commit. Once the target had that, the merge's other parent was never offered.

**Fix.** Each page's parents that are not on it are offered too. When the first search has ended, up to 64 further pages start from those that the target lacks.

**Rejected.** One bound for both. Where merges are many, their overlapping pages would use it up, and a branch that is far behind would be sent whole again.

**Cost.** Up to 64 more reads of a log, if the target lacks many merged branches.

**Test.** `TestFromDoesNotBringAMergedBranchAgain`.
