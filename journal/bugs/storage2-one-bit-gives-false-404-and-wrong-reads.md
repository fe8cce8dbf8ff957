# One bad bit gave false 404s and wrong reads

State: fixed.

**Found by** the second independent test of storage. With a bad kind or id of one commit or tag, a replica gave 404 for older commits, listed a branch without its commit,
ignored `.mailmap`, blamed the wrong commit, left `%(describe)` empty in an archive, and refused a shallow fetch. It noticed no damage.

**Cause.** The kind of a reference's value was believed unchecked, and so was a Git that exited with 0.

**Fix.** A reference's value that seems to be no commit is confirmed, as is a fetch's shallow commit. If Git prints an error, all files of its folder are checked before the answer counts.
The indexes are checked again after Git has read them. An archive with `export-subst` has the packs checked first, as Git prints no error there.

**Not taken.** To fail on any error that Git prints would refuse sound contents of which it complains.

**Cost.** A read that runs Git hashes the indexes, and such an archive the packs, unless they have over 32 MiB and passed lately. A read of which Git complains always hashes both.

**What remained.** [Damage that Git does not notice](valid-looking-damage-misleads-git.md).

**Test.** `TestDamageThatAReadCouldPassOverIsReported`.
