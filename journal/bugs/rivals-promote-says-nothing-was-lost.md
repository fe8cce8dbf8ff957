# `promote` said that nothing was lost after a forced promotion

State: fixed.

Found by an outside tester, with the script `rivals-promote-says-nothing-was-lost`.

**How it showed.** A planned switch lost its link and was forced from a second terminal. The first command exited 0 with "Nothing was lost".

**Cause.** It took any end of the term in which its region led for the end of its own switch.

**Fix.** `Record.Seized` names the term that a region took by force, and is written together with the opening. A plain `promote` that ends in such a term fails, and says where the pushes are. `Record.Forced` could not serve, as a planned switch inherits it with the resets that are owed.

**Cost.** None. A gateway of 0.8.0 that forces the region during an upgrade does not set it.

**Test.** `TestASwitchThatIsCutOffAndForcedAtBothEndsMakesRivals` in `test/regions`.
