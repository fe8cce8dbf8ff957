# A backup that was reported saved could not be restored with Git 2.39

State: fixed.

**Found by** the independent test of packs. Three backups and a dry run exited 0, and the restore failed with `REF_DELTA at offset N already resolved`.

**Cause.** A bundle's pack had [a delta before its base](clients-fetch-duplicate-base.md), and an earlier bundle had that base too.

**Fix.** Nodes send bases first. For the bundles that are saved already, `restore` falls back on `git unpack-objects`, which takes any order.
An ordinary run [finds them](packs-backup-keeps-wrong-object.md), and starts a chain that stock Git can read.

**Cost.** Such a repository is saved whole once more.

**Tests.** `TestABaseComesBeforeItsDeltasHoweverTheyAreStored` and `TestABundleIsJudgedByItsObjects/delta-before-base`.
