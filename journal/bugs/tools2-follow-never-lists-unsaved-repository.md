# A restore said nothing of a repository that --follow could not save

State: fixed.

**Found by** reading, and shown by the second independent test of the operator's tools.

**Cause.** A new repository was put in the catalog only after a save had succeeded.

**Fix.** It is listed after any failure. A first fix waited until the cluster had described it, and missed a folder that could not be made. The catalog is still written once a minute and at the end, so a run that is killed may not have listed the last minute's.

**Cost.** None.

**Test.** `TestFollowing/unsaved`.
