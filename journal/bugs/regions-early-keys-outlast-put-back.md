# Keys that crossed ahead of their writes outlast a snapshot that undoes those

State: open.

**Found by** reading [the fix for keys that cross early](regions-put-back-keys-cross-early.md), and then seen on real processes.

**How it shows.** A follower takes over 256 KiB of one repository's keys and events. Before their references cross, the primary is put back to a snapshot that has all that the follower has, and uses those positions again.
After a later switch, the follower answers a retry of a lost write with its first answer, and lacks the write.

**Cause.** The primary finds the copy's state, so no entry is voided. The early keys count once the copy's past includes their positions.

**Considered.** That fix ties early entries to the `void_through` of their copy, and here it does not change. Voiding every entry after an interrupted copy would carry a day's keys again at each retry. That was not built.

**A fix needs** a lasting record of which early entries belong to a copy that never finished. Replicas vote by that, so it needs a level.

**Tests.** `TestKeysThatCrossAheadOfWritesThatASnapshotThenUndoesDoNotCount` expects the failure.
