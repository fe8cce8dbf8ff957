# After a rename back to its first name, a repository's deploy left removed files in place

State: fixed.

A tester of the mirrors found it, with a script that runs `git checkout -f`.

**Cause.** The index is kept under the first of the repository's names. The list had each name only at its last place, so a rename back made another name the first, and the script got an empty index.

**Fix.** The first name stays first, and is then in the list twice.

**Test.** `TestADeployDeletesRemovedFilesAfterARenameBack`.
