# A restore of several entries forgot that its default branch had not been watched

State: fixed.

**Found by** the independent test of backups. `bbd1f11f` has it too.

**How it showed.** A backup with over 8 MiB of records of deleted branches was restored over a repository with another default branch. A commit that had been forced off the new default branch there then landed.

**Cause.** The record that doubts that branch's past was sorted in with the backup's, and fell beyond the first entry. After that entry, nothing shows which branch was the default.

**Fix.** The first entry carries such records, wherever they sort.

**Cost.** It may hold two records more.

**Test.** `TestARestoreLetsNoForcedOffCommitLand/on-a-newly-watched-branch`.
