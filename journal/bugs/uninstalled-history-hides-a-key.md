# The entries of a snapshot that was never installed could hide an idempotency key

State: fixed.

**Found by** a reading of the code that installs snapshots. It was shown in a test of the store, and not on a running cluster.

**How it showed.** A replica stored the first entries of a long snapshot, and the copy failed. A reopening lost those entries, and a push among them was retried at an earlier position.
Once the replica had passed the old position, it called that push's key unused.

**Cause.** Later entries take the places of those that `AddHistory` has left, but the index of their keys stays. A search looked only at the last position that the index had.

**Fix.** It goes on to the earlier ones if that entry lacks the key. The entries that are left do no other harm: no view shows them, and they are overwritten as the replica catches up.

**Cost.** None was measured.

**Test.** `TestHistoryThatWasNeverInstalledHidesNoKey`.
