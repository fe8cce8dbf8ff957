# A standby stopped getting a repository that was renamed

State: fixed.

**Found by** an outside tester, with `regions-standby-restore-fails-after-rename`. Each restore failed until someone repeated the rename.

**Cause.** A restore gives its copy a new generation, so nothing showed that the two were one repository.

**Fix.** With `--force`, a restored copy whose references are exactly a saved state's is renamed first.

**Cost.** A copy that has been pushed to, or is empty, must still be renamed by hand.

**Test.** `TestNamesComeThroughABackup`.
