# A restore into a new cluster brings back SSH keys that were removed after the backup

State: open.

**Found by** reading the manual, which admits it.

**Cause.** Only the lost cluster knew of the removal. The same holds for revocations made after the backup.

**What was tried.** The one safe rule is to restore no key, which locks every user out and breaks the promise that keys come back. The command now says to check the keys whenever it restores any.

**Test.** `TestANewClusterDoesNotGetAKeyThatWasRemovedAfterTheBackup`, expected to fail.
