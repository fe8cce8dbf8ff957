# A long chain's states were listed without their base

State: fixed.

**Found by** the independent test of the operator's tools. After 105 saves and one bad byte in `manifest.json`, the last states could not be restored, and runs exited 0.

**Cause.** The new chain's base was named by the old chain's manifest, so it was not among the bundles that were gathered again.

**Fix.** As for [the killed run](operator-killed-run-breaks-fork-state.md): the base is proved, and not guessed.

**Cost.** As there.

**Test.** `TestStraysBecomeStatesThatCanBeRestored/long-chain`.
