# A shallow clone got too little if the excluded branch moved

State: fixed.

**Found by** the independent test of packs, over SSH in protocol 0: `remote did not send all necessary objects`.

**Cause.** The last round resolved the excluded name again, and so packed up to another boundary than the client had been told.

**Fix.** The first round returns the ids that it has resolved, and the gateway sends those with the last.

**Cost.** Two new fields. A node of the previous release ignores them, and behaves as before.

**Tests.** `TestAShallowCloneEndsWhereItWasToldThoughTheExcludedBranchMoves`.
