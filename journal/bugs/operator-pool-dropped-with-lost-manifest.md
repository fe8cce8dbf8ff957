# The run that asked for a lost manifest deleted the pool that it named

State: fixed.

**Found by** the independent test of the operator's tools. With the manifest put back, the purged fork could not be restored.

**Cause.** A manifest that could not be read stopped the trimming of the pool, but one that was missing did not.

**Fix.** While any bundle of a family is named by no manifest, nothing of that family is moved or removed, and the run fails.

**Cost.** Until the operator acts, no state of that family expires, not even after a prune.

**Test.** `TestNothingThatIsNeededIsRemoved/lost-manifest`.
