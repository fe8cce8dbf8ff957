# Undeletes took a tenant past its bytes without bound

State: fixed.

Found by an outside tester, with the script `tenants-undeleted-forks-pass-bytes`.

**How it showed.** Five forks of deleted parents brought a tenant of 1 MiB to 4.3 MiB. Repositories with files of Git LFS did the same.

**Cause.** An undelete asked room for its own packs. The count also adds its files and its deleted ancestors.

**Fix.** The nodes try the change in the ledger that they count by, and the gateway asks room for the difference. See [the account](../tenants-ledger-and-rate.md).

**Cost.** One more question to the repository's group for each tenant with a limit. While most of a group's nodes run 0.8.0, only the repository's own packs are asked room for.

**Test.** `TestEveryOperationIsAskedRoomForWhatItAdds` in `test/tenants`.
