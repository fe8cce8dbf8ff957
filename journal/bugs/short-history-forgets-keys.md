# A keyed retry was judged afresh while two replicas' histories were short

State: fixed.

**Found by** reading, as what [an earlier fix](fast-clock-refill-forgets-keys.md) left. It was shown in replicas' stores, and not on real processes.

**How it would show.** Two replicas skip entries on full disks, or are refilled from one that did. Until the task `history` had fetched the rest, a retry with an `Idempotency-Key` applied again.

**Cause.** `View.Keyed` called a key unused if no kept entry had it. Nothing told a short history from one that was trimmed.
And entries from just before a snapshot, which the database had yet to take, outlived it. They hid the gap behind them from that task for good.

**Fix.** A snapshot says from which position entries may have keys that still count. A replica that gets fewer stores that position, and passes it on to its own copies.
Until its history reaches back that far, or what it lacks is 30 hours old, it abstains on a key that it does not find. It still takes entries that a majority has accepted.
A source of an earlier release names no position, so its copy abstains until every other replica has given what it has, or one of this release names a position. No level is needed, as earlier releases ignore the record.

**Not taken.** Abstaining whenever the task `history` is due. With one node down, a repaired replica would then stop all keyed writes to a repository whose history had merely been trimmed.

**Cost.** One more read of the database for a keyed write. While a majority's histories are short, keyed writes get 503.
That can also follow [a copy from the release of level 8](core6-upgrade-move-refuses-keys.md).

**Tests.** `TestAReplicaWhoseHistoryIsStillShortCallsNoKeyUnused`, `TestACopyOfATrimmedHistoryTakesKeys`.
