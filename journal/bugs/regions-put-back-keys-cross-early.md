# After a snapshot, keys that cross ahead of their writes count in a forced switch

State: open.

**Found by** reading [the fix for keys after a snapshot](regions-put-back-keeps-lost-keys.md), and then seen on real processes.

**How it shows.** A primary is put back, and uses positions again. The follower must take over 256 KiB of keys and events for that repository. The primary is lost once those have crossed, and before the references have.
The promoted follower answers a retry of such a write with its first answer, and lacks the write.

**Cause.** So many keys go in entries of their own, before the references. They count once the copy's past includes their positions, which here it does already, for other writes.

**Considered.** Voiding those entries until the references arrive also voids the keys of writes that the copy has. Marking the copy unfinished [blocks the repository](regions8-dropped-rows-block-repository.md) in that switch. Neither was built.

**A fix needs** a record of the last entry that has moved the references, so that later keys do not count. Replicas vote by that, so it needs a level.

**Tests.** `TestKeysThatCrossAheadOfTheirWritesAfterASnapshotDoNotCount` expects the failure.
