# Keys that crossed ahead of their writes outlast a snapshot that undoes those

State: fixed from level 13.

**Found by** reading [the fix for keys that cross early](regions-put-back-keys-cross-early.md), and then seen on real processes.

**How it shows.** A follower takes over 256 KiB of one repository's keys and events. Before their references cross, the primary is put back to a snapshot that has all that the follower has, and uses those positions again.
After a later switch, the follower answers a retry of a lost write with its first answer, and lacks the write.
The repository's webhook also got the lost events, in place of those of the writes that took their positions.

**Cause.** The primary finds the copy's state, so no entry is voided. The early keys count once the copy's past includes their positions.

**Considered.** That fix ties early entries to the `void_through` of their copy, and here it does not change. Voiding every entry after an interrupted copy would carry a day's keys again at each retry. That was not built.

**Fix.** See [the decision](../carried-keys-count-by-id.md). No replica votes by it, but it stores a new field.

**Tests.** `TestKeysAndEventsThatCrossAheadOfWritesThatASnapshotThenUndoesDoNotCount`, `TestKeysThatCrossAheadOfAFirstCopyDoNotOutlastASnapshot`.
