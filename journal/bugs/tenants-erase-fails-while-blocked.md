# `erase` and `prune` could not finish in a blocked or read-only repository

State: fixed.

**Found by** an outside tester, with `tenants-erase-fails-while-blocked`. A read-only one went on serving the leaked file.

**Cause.** Dropping rows was an ordinary update, which those settings refuse.

**Fix.** From level 14, neither setting stops a table's write by `protocol.UpkeepPusher`. Uploads and locks are still refused by the replicas.

**Cost.** None.

**Test.** `TestEraseFinishesInARepositoryThatTakesNoWriteAndForOtherEndsOfLines`.
