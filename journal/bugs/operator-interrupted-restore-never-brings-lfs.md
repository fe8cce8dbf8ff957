# An interrupted restore never brought its files once someone had pushed

State: fixed.

**Found by** an outside tester, with `operator-interrupted-restore-never-brings-lfs`. Only `--force` went on, and that undid the push.

**Cause.** Files were sent only after the references had been replaced without an error.

**Fix.** A restore that refuses to overwrite still sends the saved files that the repository has rows or pointers for.

**Cost.** That run still exits 1, as the references differ.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/interrupted`.
