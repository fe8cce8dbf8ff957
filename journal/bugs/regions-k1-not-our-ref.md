# A follower lacked a commit that had just been forced away

State: fixed.

**Found by** the independent test of regions. A job fetched a commit that had been pushed and amended a moment ago. The primary served it. A follower did not in a new fork, just after a prune, or if it had been behind at a switch.

**Cause.** Only a delta passed through such states, and the follower's prune came after all of them.

**Fix.** A delta stops at the prune, and makes it there. A copy that is compared whole is told the values that were replaced in the last ten minutes, up to 4,096, and holds them under temporary references for one entry.

**Cost.** Such a copy is unfinished for that entry, so a forced promotion just then leaves it blocked.

**Tests.** `TestAFollowerAnswersAsItsPrimaryAfterAGap`.
