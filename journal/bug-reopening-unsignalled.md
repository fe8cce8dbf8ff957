# A repository's webhook gets no sign of a reopening whose survivor missed a restore

State: open. No fix has been tried yet.

**Found by** the independent test of the fixes.

**How it shows.** One node is down during a repository's first restore in a cluster, and the group is later reopened from it. The webhook heard of a push at 1799343926822453, which the reopening undid. The next call was an ordinary push at 1799343932271319, with neither a jump of 2⁴⁰ nor `lost_through` (3 runs of 3). The receiver keeps the lost push for good.

**Cause.** `owesWarning` asks `Numbering.HidesReopening`, which measures the jump from the survivor's offsets. The survivor has none, so it sees a jump from 0 to the clock. The receiver has seen the restore's positions, so its jump is short.

**Proposed fix.** Warn after every reopening that has a floor, whatever the offsets.

**Test.** `TestAReopeningIsSignalledThoughTheSurvivorMissedARestore` is an expected failure. It checks the jump and `HidesReopening`, and calls no webhook.
