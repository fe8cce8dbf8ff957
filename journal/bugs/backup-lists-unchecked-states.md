# `backup --quick` and `--follow` listed states that could not be restored

State: fixed.

**Found by** the fix for [a pack that lacked an object](packs-backup-keeps-wrong-object.md), which left these two modes out.
A wrong pack, or a new bundle on top of a damaged one of the right size, became the latest state. `--quick` exited 0, and `--follow` was "up to date" until its daily check.

**Cause.** Git's check unbundles the whole chain, which seemed too dear for modes that are meant to read little.

**Fix.** Every save has Git check the chain before its manifest is written. If the new pack is at fault, it is fetched again. If an earlier or a borrowed bundle is, the repository is saved afresh.
What a killed run has left gets its verdict as it is listed. `--follow` keeps the chains of busy repositories unbundled, so their next check reads one bundle.
If Git cannot run at all, the state is listed without a verdict, since it may be the only copy, and every save of that repository fails until it has one.

**What the fix first got wrong.** An independent test of it found two faults. A `--follow` that was killed left its unbundled chains for good, and the next now removes them.
And a missing `$TMPDIR` looked like a lost bundle, so each new state was removed again.

**Not taken.** A list of object ids beside each bundle would spare the download. But thin packs cannot be hashed without their bases, and whole ones would make every backup larger.

**Cost.** `--quick` reads and unbundles each repository that has changed. `--follow` does so at a repository's first two saves, after ten idle minutes, and when its chain starts afresh.
It starts two Git processes for each state, and may use half of the free space in `$TMPDIR`. None of this was timed.

**Tests.** `TestABundleIsJudgedByItsObjects/quick-wrong-pack`, `follow-wrong-pack`, `no-tmpdir` and `quick-on-damage`, and `TestARunRemovesTheChainsOfKilledRunsOnly`.
