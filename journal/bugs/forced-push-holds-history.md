# A forced push holds all that it takes off, outside the budget

State: open.

**Found by** reading, beside [the same fault of a long fast-forward](storage2-far-fast-forward-holds-history.md).

**How it shows.** With landing on, each replica holds every commit that a forced push takes off, or all the history of a default branch, `main` or `master` that is deleted. The test measures 244 bytes a commit, besides the commit's text, and before the walk is copied into the graph.

**Cause.** `graph.Losses` marks and sorts the lost commits in memory, to name the newest and the lowest of them.

**Why it is open.** No fix was tried in code. Replicas vote on the result, so one that is short of memory cannot refuse or name fewer, and level 9's results must stay as they are.
To drop the commits' text would only lower the cost of each. A bound needs the walk's tables in scratch files, as a large push's check has them.

**Cost.** None, as nothing was changed.

**Test.** `TestAForcedPushHoldsLittleOfWhatItTakesOff`, which is expected to fail.
