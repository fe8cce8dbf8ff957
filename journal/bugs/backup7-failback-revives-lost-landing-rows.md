# After a failback, landing goes by landings that a forced switch has lost

State: open.

**Found by** the independent test of backups and regions. A lost landing that was sent again was refused as forced off, or acknowledged without its commit.

**Cause.** A copy only adds rows. The row of a commit that was left out names a tip that did cross, so it still stands.

**Tried.** A copy dropped its rows and then took the primary's. That [could leave it blocked](regions8-dropped-rows-block-repository.md), and was reverted.

**Left to try.** Fetch all of the primary's rows first, and swap them in with the entry that moves the references. A trial of that passed the tests of both bugs.
It changes how replicas vote, so it needs a level. One entry holds only about 65,000 rows, so a larger repository must keep the rows that both have.

**Tests.** `TestAFormerPrimaryForgetsTheLandingsThatNeverCrossed` expects the failure.

[A patch](../experiments/swap-rows-of-landings.patch) against `07e23809` swaps the rows in with the entry that moves the references. It passed both bugs' tests 20 times, covers up to 65,536 rows, and has had no independent test.
