# A backup of a prefix went on saving a repository after its transfer

State: fixed.

**Found by** an outside tester, with `operator-prefix-backup-follows-transfer`. The new owner's commits arrived in the old owner's backup.

**Cause.** The run took its names from the catalog, and also saved whatever was stored under the prefix.

**Fix.** Each visit compares the present name with the prefix. The folder of one that has left is checked and kept, and no restore puts it over the new owner's unless that is asked for by name.

**Cost.** A prefix no longer selects by stored names.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/left`.
