# A killed run's bundle was listed on a base that lacked what it needed

State: fixed.

**Found by** the independent test of the operator's tools. `repo restore --time` chose that state and failed, while backups exited 0.

**Cause.** A bundle that no manifest named was put after the last manifest's bundles, or after what a lender offered that day. Both were guesses.

**Fix.** Such a bundle joins a chain only with proof. Each new bundle's name says which bundle it follows. Failing that, Git tries it on the repository's chains, the pool and its relatives' chains.
One that fits nowhere is named, and stops expiry. A bundle that an earlier release placed wrongly is found by the check of objects, and placed again.

**Cost.** The search unbundles each base that it tries. Bundles of an earlier generation whose manifest is gone, which were ignored, get one again.

**Test.** `TestStraysBecomeStatesThatCanBeRestored/killed-fork`, `guessed-base`, and `TestNoFaultLosesAState`.
