# The old owner read the new owner's LFS files after a purge

State: fixed.

**Found by** an outside tester, with `tenants-old-owner-reads-purged-lfs-files`. It listed their keys, and pushed a table with a row for one.

**Cause.** The admin of a prefix had the operator's calls.

**Fix.** See [Keeping customers' LFS files apart](../lfs-between-customers.md).

**Cost.** Such an admin is told less by `erase`.

**Test.** `TestTheAdminOfAPrefixIsToldOfNoTableAndNoStoredFileOfOthers`.
