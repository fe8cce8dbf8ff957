# A backup let the pushes expire that a forced switch had lost

State: fixed.

**Found by** the second independent test of the operator's tools. It said nothing, though it had their last copy.

**Cause.** A switch keeps the generation and raises the position, so the new history seemed to include the saved one.

**Fix.** A description has `inherited_through`, the last position that the region took over. A chain that is past it stays for good, as after a reopening.
That told only of the last switch, so [a second one hid the first](backup-second-switch-hides-first.md).

**Cost.** Such a repository is saved afresh.

**Test.** `TestABackupGoesByThePrimaryAndKeepsWhatAForcedSwitchLost`.
