# A restore missed the lost folder of a repository that nobody had deleted

State: fixed. Found by the independent test of backups.

**How it showed.** A forced switch lost a new repository. The next run left its manifest alone, but marked it as deleted in `@repositories.json`. With its folder gone, a restore of everything exited 0.

**Cause.** The catalog took every tombstone for a deletion, also one that never crossed, or another cluster's.

**Fix.** The catalog follows the manifest's mark. The next run corrects an entry that an earlier release wrote.

**Cost.** The entry is written at the end of the run. If that is killed and the folder is then removed, the next run fails once.

**Test.** `TestABackupTakesNoRepositoryForDeletedThatNeverCrossed`.

**Wrong guess.** The first fix took the emptied folder of a purged repository for a loss, if a bucket still listed it. `TestABackupInABucket` showed that.
