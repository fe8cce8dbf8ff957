# An empty replica replayed a long history if it had found no peer at first

State: fixed. Found by `TestAnEmptyReplicaTakesASnapshotUnlessOnePageOfEntriesIsAll`, once another change had shifted its delays.

**How it showed.** A replica that started empty ran 601 entries, where it should have copied a snapshot.

**Cause.** It gives up on snapshots once each peer has failed to give one. But it counted every fruitless attempt, also those made before any peer seemed up.

**Fix.** It counts only the snapshots that it has asked for.

**Cost.** None.

**Test.** That test, unchanged.
