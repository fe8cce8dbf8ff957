# A restore said nothing of a repository that --follow could not save

State: fixed.

**Found by** reading, and shown by the second independent test of the operator's tools.

**Cause.** A new repository was put in the catalog only after a save had succeeded.

**Fix.** It is listed after any failure. A first fix waited until the cluster had described it, and missed a folder that could not be made.
The catalog is then written with the next checkpoint, and not a minute later, so that a run which is killed has listed it too.

**Cost.** None.

**Test.** `TestFollowing/unsaved`.
