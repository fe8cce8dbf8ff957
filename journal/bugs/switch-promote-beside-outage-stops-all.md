# A planned switch beside one group's outage stopped both regions

State: fixed.

**Found by** the independent test of switches. The primary yielded, the follower could never drain, and only `--accept-loss` ended it.

**Cause.** Nothing looked at the groups before the yield, and a yield could not be taken back.

**Fix.** Both regions first check that every group has a majority. If the switch still has not ended after 20 s, or on `promote` there, the region that yielded has its successor decline, and leads again in a later term.
Declining and opening are writes to the same row, so only one of them happens.

**Cost.** A switch whose drain needs over 20 s must be run again. After a call-off, followers compare all repositories.

**Test.** `TestASwitchThatCannotEndIsNotBegunOrIsCalledOff`.
