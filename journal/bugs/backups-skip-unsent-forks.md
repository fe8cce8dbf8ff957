# Backups reported success without the unsent forks

State: fixed. Found by the independent test of backups.

**How it showed.** `backup --follow` at a former primary said that it was up to date, and lacked the new unsent fork until its daily run. After the failback, a run through the follower counted the primary's fork as saved, and wrote nothing of it.

**Cause.** Such a fork is in one region only. A follower passes on the primary's feed, which never names the follower's forks. It lists the primary's, but answers 404 for them, which a run took for a deletion.

**Fix.** `--follow` also searches its region's list for unsent forks. A run fails by name for a fork that the primary lists, that it cannot read, and that the backup lacks.

**What was set aside.** Asking `GET /regions/unsent` in place of the list. That call clears the status's hint if it finds no fork, as it would while one is being made.

**Cost.** `--follow` lists the repositories every 3 s, or for 1% of the time if that is less, on any cluster. So where a listing takes a second, a new fork waits up to 100 s. A run through a follower still cannot save the primary's fork.

**Test.** `TestNoBackupPassesOverAnUnsentFork`.
