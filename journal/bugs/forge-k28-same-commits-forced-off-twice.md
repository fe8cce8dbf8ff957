# An advertisement named commits that had been forced off a second time

State: fixed.

**Found by** the work on [stale haves](clients-stale-haves.md), and shown by the independent test of a forge's work, which forced `main` back and forth between two histories.

**Cause.** A list of ancestors that lagged was served while the digest of the rewinds was unchanged, and forcing the same commits off again does not change it.

**Fix.** An entry that forces anything off HEAD's branch drops a list that it cannot bring up to date. A task that such an entry has overtaken drops its own in the same way.

**Cost.** After a long forced push the list is made afresh in the background, from up to 131,072 commits.

**Test.** `TestAncestorsNameNothingThatWasForcedOffASecondTime`.
