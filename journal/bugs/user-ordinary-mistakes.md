# Ordinary mistakes destroyed or skipped data

State: fixed.

**Found by** an outside tester, with no script. `--keep-deleted 0` removed backups at once. A mistyped `--prefix`, and a backup of an empty cluster into another's, exited 0. An import from the wrong path replaced a project. `--position 010` meant 8. The recipe for Gitaly dropped one of two projects with one name. An import brought a reference that stopped every upload.

**Cause.** Each input was taken at its word.

**Fix.** `--keep-deleted 0` is refused. A run that finds nothing to save under its prefix, or in a cluster that the backup is not of, exits 1. An import with no commit in common needs `--force`. Numbers are decimal. The recipe stops at a repeated name. The import refuses that reference.

**Cost.** A source whose first commit was rewritten needs `--force` once. A backup of another cluster that has repositories still exits 0, as clusters may share a backup, but it counts the others apart.

**Test.** `TestOrdinaryMistakesDestroyNothing`, and `TestRecipesReadFilesAsPeopleSaveThem`.
