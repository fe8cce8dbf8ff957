# After a snapshot, keys that crossed ahead of their writes counted in a forced switch

State: fixed from level 12.

**Found by** reading [the fix for keys after a snapshot](regions-put-back-keeps-lost-keys.md), and then seen on real processes.

**How it showed.** A primary was put back, and used positions again. The follower had to take over 256 KiB of keys and events for that repository. The primary was lost once those had crossed, and before the references had.
The promoted follower answered a retry of such a write with its first answer, and lacked the write.

**Cause.** So many keys go in entries of their own, before the references. They counted once the copy's past included their positions, which here it did already, for other writes.

**Fix.** Such an entry names the `void_through` that its copy will set with the references. While the state has another, the entry gives no events, and the search for a key passes over it.
So the keys of the writes that the copy has are still found in their earlier entries. A gateway names none before level 12, so replicas of both releases vote alike.

**Wrong guesses.** Voiding those entries until the references arrive also voids the keys of writes that the copy has. Marking the copy unfinished [blocks the repository](regions8-dropped-rows-block-repository.md) in that switch.

**Cost.** One field in those entries. It does not help where [the keys cross before the primary is put back](regions-early-keys-outlast-put-back.md).

**Tests.** `TestKeysThatCrossAheadOfTheirWritesAfterASnapshotCountOnlyWithThem`.
