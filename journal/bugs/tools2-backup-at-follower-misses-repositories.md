# A backup through a follower left out what the follower did not list

State: fixed.

**Found by** the second independent test of the operator's tools. It exited 0, and an erase through a cache named no fork.

**Cause.** A follower answers a listing itself, but passes the tools' other requests on.

**Fix.** A follower passes on a listing that has the header `Quorate-Primary: true`, and the tools send it. They add the region's own unsent forks. A gateway of an earlier release ignores the header. It would have refused a parameter, which was tried first.

**Cost.** The tools list twice.

**Test.** `TestABackupGoesByThePrimaryAndKeepsWhatAForcedSwitchLost`.
