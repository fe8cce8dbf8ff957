# A repository that was deleted twice lost its backup at once

State: fixed.

**Found by** a tester of the operator's tools, with `operator-keep-deleted-counts-from-first-delete`. It had been restored and deleted again between two runs with `--keep-deleted`.

**Cause.** The time counted from the first deletion.

**Fix.** The tombstone of a later generation starts it again.

**Cost.** Any short-lived repository of that stored name does so.

**Test.** `TestOrdinaryMistakesDestroyNothing/again`.
