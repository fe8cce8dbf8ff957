# A restore took a repository that was not selected

State: fixed.

**Found by** the independent test of the operator's tools. After one broken connection, `restore --deleted --force` overwrote a live repository, and a restore of everything revived a purged one.

**Cause.** A manifest that could not be read counted as selected, so that it would fail by its name. The job read it again, with success, and did not ask again.

**Fix.** The job decides by the very manifest that it would restore. The first read is also retried.

**Cost.** None.

**Test.** `TestAnErrorIsNoAnswer/selection`.
