# An export confirmed a copy that had not finished

State: fixed.

**Found by** the second independent test of the operator's tools. It wrote an empty repository, and exited 0.

**Cause.** The cluster had the same references, and the export did not look at the mark of an unfinished restore or copy.

**Fix.** It fails for that mark, and says `"confirmed": true` only if it has no doubt of any kind.

**Cost.** None.

**Test.** `TestMoreReferencesThanOneEntryHoldsAreRestoredBehindABlock`.
