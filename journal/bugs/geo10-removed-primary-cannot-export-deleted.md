# `export` refused a deleted repository whose last pushes were nowhere else

State: fixed. Found by the independent test of regions.

**How it showed.** Neither a push nor the delete after it had crossed when the primary was replaced and removed. A removed region refuses an undelete, and `export` said that the folder held no such repository.

**Cause.** `export` took only repositories that exist, though a deleted one keeps its contents until it is purged.

**Fix.** It writes such a repository, says that it is deleted, and exits with 1.

**Cost.** None.

**Test.** `TestExportWritesADeletedRepositoryUntilItIsPurged`.
