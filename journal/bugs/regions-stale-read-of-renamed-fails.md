# A follower that was cut off refused stale reads of renamed repositories

State: fixed.

Found by an outside tester, with the script `regions-stale-read-of-renamed-fails`.

**How it showed.** Each try was told that the repository was being renamed.

**Cause.** The follower never looked the name up after its guess had failed.

**Fix.** It does, as the primary does.

**Cost.** None.

**Test.** `TestAFollowerThatIsCutOffServesStaleReadsOfARenamedRepository` in `test/regions`.
