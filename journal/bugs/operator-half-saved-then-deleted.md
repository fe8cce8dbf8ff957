# A repository that was deleted during its first save failed every later run

State: fixed.

**Found by** the independent test of the operator's tools. Runs asked for a manifest that had never existed, and `--follow` never caught up.

**Cause.** A bundle with no manifest looked the same as a manifest that was lost.

**Fix.** A first save writes its manifest as `first-save.json` before the bundle appears, and the next run puts that in place. A folder that an earlier release left so is still named.

**Considered.** Making a manifest from the bundle alone would hide a real loss, and bring the repository back without its hidden references and rules.

**Cost.** Two more requests for each new repository.

**Test.** `TestStraysBecomeStatesThatCanBeRestored/first-save`.
