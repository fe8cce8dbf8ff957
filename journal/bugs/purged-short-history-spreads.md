# A full disk's short history of a purged repository spread to every replica

State: fixed.

**Found by** the independent test of recorded histories.

**How it showed.** A full disk skipped a repository's entries to take its purge. After the other two disks were replaced in turn, a young cursor got a `gap` in place of 14 of its 17 events.
In a store, such a replica also went on abstaining on keyed writes once it had room.

**Cause.** A snapshot planned the task `history` only if the repository had objects.

**Fix.** It does so for any repository that has had an entry.

**Limits.** A history that an earlier release left short stays so on that replica, but its copies are completed from the others.

**Cost.** A refill asks the other replicas about each purged name whose history does not begin at its first entry.

**Test.** `TestAReplicaThatSkippedEntriesOnAFullDiskTakesKeysOnceItHasRoom`.
