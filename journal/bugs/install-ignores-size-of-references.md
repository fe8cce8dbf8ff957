# A snapshot's references were written whether or not they fitted

State: fixed.

**Found by** a reading of the code that installs snapshots. It was shown in a test of the store, and not on a running cluster.

**How it showed.** A store with 4 MiB free installed a snapshot whose references take over twice that, in the log and the database.

**Cause.** `Install` counted the size of the entries alone.

**Fix.** It also measures the write itself, which has only the references that differ, and refuses one that would pass the disk's last floor.

**Cost.** Such a replica stays behind until it has the room.

**Test.** `TestASnapshotWhoseReferencesDoNotFitIsRefused`.
