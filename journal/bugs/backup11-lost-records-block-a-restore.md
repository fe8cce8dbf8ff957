# A lost file of records blocked the restore of sound bundles

State: fixed.

**Found by** the independent test of backups, for `.rewinds` files. `.landings` files had it too.

**How it showed.** Without the file, a restore brought back no reference. If an earlier manifest named it, every run failed, and advised giving up that manifest's states.

**Cause.** Those files were treated as bundles are, though they only stop landings.

**Fix.** A restore first checks those that it needs, and leaves out any that is lost. Every branch then doubts all commits dated before the restore, from the write that brings the references. The command names the file and exits 1.
A restore to a point in time does the same and exits 0. A run only names an earlier state's lost file.

**Cost.** A restore reads those files once more. After a loss, older commits need `git rebase --force-rebase` to land, even if the file is put back later. A forced-off commit that is dated after the restore is not stopped.

**Test.** `TestARestoreLetsNoForcedOffCommitLand`, `without-its-rewinds` and `without-its-landings`.
