# A commit that an earlier release forced off before landing was on could land again

State: fixed.

**Found by** the work on [the same bug in new data](user-restore-forgets-forced-off.md).

**How it showed.** `5379423` forced a commit off a branch other than the default, and then turned landing on. After the upgrade, a landing from an old clone brought that commit back.
By the code, the same held for `main` and `master` under `7eb7592` while they were not the default, and for every branch under `6df6f7f`.

**Cause.** Those releases stored neither the commit nor the time from which its branch was watched. Their state is the same as that of a repository which has had landing since its creation.

**Fix.** Control records when the rules rose to version 4. A repository whose storage id, which is a time, is from before then takes every earlier commit for too old to tell, on every branch.
The gateway puts the date in the landing, so replicas vote alike and no repository needs a write. A fork and a backup get the date as part of what the branches remember.

**Not taken.** The history has the time at which landing was turned on only until it is trimmed, which each replica does by itself, so no vote can rest on it.
The default branch is not spared: a state does not say which release created it, nor since when that branch has been the default.

**Cost.** A commit that is in progress at the upgrade needs `git rebase --force-rebase` before it lands. Each landing on such a repository is a few bytes larger. The cluster's row has one more field.

**Limits.** Until a level is finalized, landings go by the rules of the one before. Every level from which an upgrade rolls has this fix. The dates are the commits' own, and control's clock at the upgrade: if that was ahead, landings on those repositories are refused for as long, or until the next level is finalized (`TestFinalizingEndsTheDoubtThatAFastClockHasLeft`).

**Test.** `TestWhatAReleaseForcedOffBeforeLandingWasOnStaysOff`. `TestAReleasedClusterOpensWhole` now dates the commit that it lands after the upgrade, where it had a fixed date of 2023.
