# An import left out the references in a folder that it could not read

State: fixed.

**Found by** the second independent test of the operator's tools. A second import deleted them in the cluster, and both exited 0.

**Cause.** `git show-ref` takes such a folder to be empty.

**Fix.** The import lists the folders of references itself, and fails if it cannot. With a URL, the source's server decides what is listed.

**Cost.** One walk of `refs/`.

**Test.** `TestAFolderOfReferencesThatCannotBeReadIsAFailure`.
