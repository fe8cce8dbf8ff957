# A commit that an earlier release forced off before landing was on can land again

State: open.

**Found by** the work on [the same bug in new data](bug-user-restore-forgets-forced-off.md).

**How it shows.** `5379423` forced a commit off a branch other than the default, and then turned landing on. After the upgrade, a landing from an old clone brings that commit back.
By the code, the same holds for `main` and `master` under `7eb7592` while they were not the default, and for every branch under `6df6f7f`.

**Cause.** Those releases stored neither the commit nor the time from which its branch was watched. Their state is the same as that of a repository which has had landing since its creation.

**Tried.** No change was made. The history has the time only until it is trimmed, which each replica does by itself, so no vote can rest on it. The only safe date is that of the upgrade.
Setting that everywhere would refuse every commit then in progress, mostly in repositories that have no such past, and needs a write by the first landing. So it is left to the operator:
`quorate repo settings NAME --landing=false`, and then `--landing`, sets it for the branches other than the default, `main` and `master`.

**Tests.** `TestWhatAReleaseForcedOffBeforeLandingWasOnStaysOff`, which is expected to fail, and `TestTurningLandingOffAndOnKeepsOffWhatAReleaseForcedOff`.
