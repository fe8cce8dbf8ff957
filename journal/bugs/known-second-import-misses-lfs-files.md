# A second import from a URL exited 0 without the files

State: fixed.

**Found by** an outside tester, with `known-second-import-misses-lfs-files`. The first had failed between the references and the files.

**Cause.** It looked for files only if attributes in some places named Git LFS.

**Fix.** Every run lists the pointers. See [Tables and files in the tools](../tables-and-files-in-the-tools.md).

**Cost.** Each run walks the whole history: in its clone if it has one, and otherwise on a node.

**Test.** `TestNoFileOfLFSAndNoLockIsLost/url`.
