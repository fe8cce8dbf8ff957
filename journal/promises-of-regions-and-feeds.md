# Five doubts about what regions and feeds promise

A review of the manual found three contradictions here, and two limits that looked like weakened promises. Each is settled by what the programs do.

| Doubt | What holds | Test |
|---|---|---|
| Do idempotency keys outlive an undelete, which changes the generation? | Yes. They go with the contents, so only a purge ends them. The table in backup.md was wrong | `TestAKeyOutlivesAnUndeleteButNotAPurge` |
| Does a planned switch lose nothing? | It loses no write, key or owed call. Earlier events stay in the former primary, so feed cursors get 410 | `TestKeysPositionsAndOwedCallsOutlastAPlannedSwitch` |
| May a name have an `@`, and is `copy` an event? | Only a fork that a region makes for unsent pushes has an `@`. A follower's writes show as `copy`. Both are now in the lists | `TestAFormerPrimaryKeepsWhatNeverCrossedAndForgetsItsKeys` |
| Must a cursor older than `history` get 410? | No. After a node's start or a missed peer it may get a `gap` for each repository that lost events. Users gain: otherwise a young cursor [expires after an outage](bugs/feed-cursor-expires-after-outage.md), and a `gap` costs the reader one listing, where a 410 costs it all. No loss goes without a sign | `TestLostEventsAreAnnounced` |
| Must the old primary be fenced by hand? | Only while it reaches no other region. It cannot tell that from the death of its followers, through which it must go on serving. One that returns, or was paused, fences itself | `TestAPrimaryThatWasPausedAcrossAPromotionServesNothingOld`, `TestARemovedPrimaryThatReturnsServesNothing` |
