# A backup kept a pack that lacked an object, and called it sound

State: fixed.

**Found by** the independent test of packs. One bad bit in a replica's index spoiled a chain for good, while runs and dry runs exited 0.

**Cause.** Only checksums were checked, and the replica had given the wrong pack a right one.

**Fix.** Git unbundles the chain and walks each state once, and the manifest keeps the verdict. An ordinary run does so before it lists a new state, and for every kept state that has no verdict. So does a dry run.
`restore` also reads the bundles with a delta before its base that two releases saved, by way of `git unpack-objects`, and a run that meets one starts a chain that stock Git can read.

`--quick` and `--follow` got the same check [later](backup-lists-unchecked-states.md).

**Cost.** An ordinary run unbundles each repository that has changed, in `$TMPDIR`. The first run after the upgrade does so for every kept chain. The time was not measured.

**Test.** `TestABundleIsJudgedByItsObjects/wrong-pack`, `saved-wrong-pack` and `delta-before-base`.
