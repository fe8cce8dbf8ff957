# A restarted replica was out for the whole walk of a far landing

State: fixed. Found by the independent test of the fixes. It was what was left of [the slow replay](slow-replay-keeps-replica-stale.md).

**How it showed.** A landing from 2,000 merges behind committed at once on two nodes with warm caches. The third had restarted, and walked for long. If one of the two died meanwhile, a push got `no quorum`.

**Cause.** A replica decided a committed landing again, from the history, and what it had worked out before was only in memory.

**Fix.** [The index](../landing-index.md) outlives a restart. A replica that lacks it abstains at once, and then redoes the committed landing from its outcome, which needs no history.
A landing under a merge commit is still decided again.

**Cost.** A replica that missed the vote no longer checks which commits the majority left out. It checks that it makes the same tip.

**Test.** `TestScenariosOfFarLandings`. It used to model the cold replica as one piece of any work that takes a minute. Now that minute passes if the replica reads the history.
