# `ok-to-stop` allowed a stop that made keyed writes fail

State: fixed.

**Found by** the independent test of recorded histories.

**How it showed.** A full disk skipped entries to take a prune, and was given room. `status` was healthy and `ok-to-stop` let another node stop. A keyed write then got `no quorum`.

**Cause.** A replica [with a short history](short-history-forgets-keys.md) abstains on keyed writes, but counted as current.

**Fix.** A node counts it as stale until its history is whole, or every other replica has given what it has.

**Cost.** After room is made, `status` is unhealthy until the task `history` is next tried, within about 15 s.

**Tests.** `TestAReplicaThatSkippedEntriesOnAFullDiskTakesKeysOnceItHasRoom` and `TestASurveyCountsAShortHistoryAsStale`.
