# One bad byte in a fork's manifest cost it its earlier states

State: fixed.

**Found by** the independent test of the operator's tools. The run deleted the pool's bundle, and exited 0.

**Cause.** The fork's bundles were put after what a lender offered, and never after the pool, which then seemed unneeded.

**Fix.** As for [the killed run](operator-killed-run-breaks-fork-state.md). The pool is among the bases that are tried, and is not trimmed before that.

**Cost.** As there.

**Test.** `TestStraysBecomeStatesThatCanBeRestored/pool`.
