# A restore brought back an LFS file that had been erased

State: fixed.

**Found by** a tester of the LFS fixes. The backup's last run was after the `erase`. A plain `restore` of the unchanged repository uploaded the file again, and it was served.

**Cause.** An erased file keeps its row, as dropped, and the backup keeps what its earlier runs saved. A restore uploaded the file of every row.

**Fix.** A file whose row is dropped, in the backup or in the repository, is uploaded only if a reference leads to it.

**Cost.** A restore over another table lists the present one too. A pruned file that nothing names is not brought to a new store.

**Test.** `TestARestoreBringsBackADroppedFileOnlyIfAReferenceLeadsToIt`.
