# A keyed retry is judged afresh while two replicas' histories are short

State: open.

**Found by** reading, as what [an earlier fix](fast-clock-refill-forgets-keys.md) leaves. It has been shown in one replica's store, and not on real processes.

**How it would show.** Two replicas are refilled from one whose history is short, or skip entries on full disks. Until the task `history` has fetched the rest, a retry with an `Idempotency-Key` does not get its first answer.

**Cause.** `View.Keyed` says that a key is unused if no kept entry has it.

**Why it is open.** Such a replica should not vote on a keyed write. But nothing that it stores tells a short history from one that was trimmed, so that needs a new stored mark.
If no replica has the entries, it would also refuse every keyed write for 24 hours. No fix has been tried.

**Test.** `TestAReplicaWhoseHistoryIsStillShortCallsNoKeyUnused`, which is expected to fail.
