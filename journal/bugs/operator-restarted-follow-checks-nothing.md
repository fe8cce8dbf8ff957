# A restarted --follow checked no file for up to a day

State: fixed.

**Found by** the independent test of the operator's tools. It called a backup with a lost bundle up to date.

**Cause.** It took the time of the last ordinary run from the checkpoint.

**Fix.** Each start makes an ordinary run. Two like faults were found by reading. A repository that failed in that run was retried in a mode that read no file, and is now checked again.
A new repository that could not be saved was never put in the catalog, so a restore left it out in silence.

**Cost.** Each start reads the whole backup, unless it is `--quick`.

**Test.** `TestFollowing/restart`, `failed-check` and `unsaved`.
