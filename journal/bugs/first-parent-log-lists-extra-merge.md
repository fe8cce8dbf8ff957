# A first-parent log of a path lists a merge that Git leaves out

State: fixed.

**Found by** the independent test of clients.

**How it showed.** A topic began with a merge that added a file, and main had moved on. `GET commits` with `first_parent`, `not` and `path` listed the merge, and `git log` did not.

**Cause.** Git's `try_to_simplify_commit` ignores a change against an excluded parent if another parent is relevant, and counts the second parent before it stops at the first. The walk dropped that parent unseen.

**Fix.** The walk has the same rule.

**Cost.** None.

**Test.** `TestFirstParentLogsOfAMergeWithAnExcludedParentAreGits`.
