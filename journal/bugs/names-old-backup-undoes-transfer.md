# An old backup undid a transfer

State: fixed.

**Found by** a tester of the fixes for names, with `names-old-backup-undoes-transfer`. A repository had been transferred and given back, was restored into a new cluster, and was transferred again there. `restore --force` of the same backup took that cluster for a standby, and renamed it back.

**Cause.** A rename is repeated only to a name that the copy has never had. That went by the list of former names, which leaves out the stored one.

**Fix.** The stored name counts too.

**Cost.** If the primary renames a repository back to its first name, a standby needs that rename by hand, as for any other former name. The restore prints the command.

**Test.** `TestAnOldBackupDoesNotReturnARepositoryToItsFirstName`.
