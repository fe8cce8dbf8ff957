# Two backups to one folder could destroy each other's work

State: fixed.

**Found by** reading the manual, which admitted it for network filesystems that do not pass a lock on.

**Cause.** One run removed the other's new bundle as a leftover, or overwrote its manifest.

**Fix.** A run makes a folder of its own beside the files, removes every other such folder, and only then reads. Each change is a rename into or out of its own folder, so an overtaken run can change nothing.
A lock file with a lease was rejected: it makes a run wait after a crash, and does not stop a paused one.

**Test.** `TestAFolder` and `TestAnOvertakenClaimOfAFolderRemovesNothing`. Also tried with real processes beside four pushers: 37 pairs of runs with `flock` made to succeed always, and 221 killed runs. No later run found damage. It was not tried on NFS.

**Cost.** Each change goes through the run's own folder. Where locks do not work, a run that is overtaken can save no more. Nothing was measured.
