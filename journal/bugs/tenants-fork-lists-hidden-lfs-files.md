# A fork's admin listed and downloaded its parent's hidden LFS files

State: fixed.

**Found by** an outside tester, with `tenants-fork-lists-hidden-lfs-files`. It read the inherited table.

**Cause.** Any admin could read a table, and a fork had all its parent's rows.

**Fix.** See [Keeping customers' LFS files apart](../lfs-between-customers.md).

**Cost.** The contents API shows a table to nobody.

**Test.** `TestTheAdminOfAPrefixIsToldOfNoTableAndNoStoredFileOfOthers` and `TestAFileThatOnlyAHiddenReferenceNamesIsKeptFromReadersAndForks`.
