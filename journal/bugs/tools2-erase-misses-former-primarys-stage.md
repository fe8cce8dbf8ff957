# `repo erase` missed a stage at the former primary

State: fixed.

**Found by** the second independent test of the tools. A failed import left a stage, another region was promoted, and `erase` exited 0 in both though the stage had the secret.

**Cause.** A follower passed every request for a stage on, even the search of its own disks.

**Fix.** It answers `GET remains` for a stage from its own nodes.

**Cost.** None.

**Test.** `TestAFormerPrimarySearchesItsOwnStages`.
