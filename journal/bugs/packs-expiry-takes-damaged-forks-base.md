# A run that met one lost file of a fork deleted the fork's base

State: fixed.

**Found by** the independent test of packs. Putting the file back no longer helped.

**Cause.** The pool passed over a chain with a lost file, and expiry went on as if it had moved.

**Fix.** After the pool is filled, a folder keeps its expired bundles if any chain still names one, and the run fails.

**Cost.** Pruned objects stay in the backup until the fork's file is put back or given up.

**Test.** `TestNothingThatIsNeededIsRemoved/lost-bundle`.
