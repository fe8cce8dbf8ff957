# An earlier release dropped a backup's file of what was forced off

State: fixed.

**Found by** the independent test of backups. It came with `060992d3`, and was in no release.

**How it showed.** A repository with a `.rewinds` file was deleted. `bbd1f11f` marked its manifest, and the next run removed the file. After a restore, a commit that had been forced off landed again. A restore by `bbd1f11f` had the same result.

**Cause.** The manifest kept layout 3, so `bbd1f11f` read it, and wrote it back without the field that it did not know.

**Wrong guess.** That an earlier release would doubt every commit instead. It doubts only those before the last bundle, and a push that is forced back between two runs adds no bundle.

**Fix.** A manifest that names such a file has layout 4. `bbd1f11f` fails for that repository by name, and changes none of its files. Other manifests keep layout 3.

**Cost.** From level 12, an earlier release cannot save or restore a repository with over 4 MiB of those records.

**Test.** `TestOnlyAManifestWithAFileOfRewindsKeepsEarlierReleasesOut`. The refusal was seen with a build of `bbd1f11f`.
