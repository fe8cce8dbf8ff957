# `backup` exits 0 for a wrong cluster that is not empty

State: open.

The author of the check for an empty cluster named it.

**How it shows.** A nightly run is pointed at another cluster by mistake. It saves that one's repositories, prints how many of the backup's it has not saved, and exits 0. The backups of the others are left as they are. A repository of the same name starts new bundles, and the old ones stay.

**Why it has no fix.** The manual says that clusters may share a backup. The first run of a cluster that is meant to share one reads and writes exactly what this run does, so no rule can fail one and pass the other.

| Option, none of them built | Why not |
|---|---|
| Fail if the cluster has none of the backup's repositories | That is every sharing cluster's first run. It also passes a staging cluster with the same names, which is the likeliest mistake |
| Record clusters' ids in the backup, and fail for a new one | A cluster that was restored after a disaster has a new id. Its backups would fail just when it has no other copy |
| The same, with a flag that admits a new cluster | It is the only sound one, and it is a new feature that breaks the runs which follow 0.8.0's manual |

**Meanwhile** alert on `elsewhere` in the output of `--json`.

**Test.** `TestOrdinaryMistakesDestroyNothing/wrong-one` in `test/backup`, which is expected to fail. It also requires that the backup is unharmed.
