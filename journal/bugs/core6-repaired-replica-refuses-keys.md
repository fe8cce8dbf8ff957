# A repaired replica abstained on keyed writes for 30 hours

State: fixed.

**Found by** the independent test of [the fix for short histories](short-history-forgets-keys.md). A damaged replica had trimmed more than its source. After its repair, keyed writes got 503 whenever another node was down. No release had this.

**Cause.** It waited for the source's first entries, which the task `history` then left out as too old.

**Fix.** A replica stops waiting once any peer shows that the entries which it lacks have left history, or says that it has trimmed them.

**Cost.** None.

**Test.** `TestOnePeersProofThatKeysHaveEndedIsEnough`.
