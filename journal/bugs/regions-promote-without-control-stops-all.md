# A promotion at a follower without control stopped its primary

State: fixed.

**Found by** the independent test of regions. The primary yielded, and the follower could not record its next step.

**Cause.** Only the primary checked its own side before the yield.

**Fix.** The follower first writes its record, unchanged, and asks for the yield only once that is in force.

**Cost.** One more write to control in each switch. If control fails after that check, the switch waits for it, as the follower can neither open nor decline.

**Test.** `TestAFollowerWithoutControlServesByNewRightsAndCannotStopItsPrimary`.
