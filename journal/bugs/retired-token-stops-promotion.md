# After a rotation of keys, `promote --dir` failed at the follower

State: fixed.

**Found by** an independent test of regions. An operator would first have met it with the primary lost.

**Cause.** A follower's `cluster.json` has the token that its primary had at the enrolment, and `token retire` ends that. The promotion takes the cluster's key in its place, but the command first asked for the status, which does not.

**Fix.** It says that the token is dead, and goes on. The steps of a rotation now name that file, which other commands still need.

**Cost.** None.

**Test.** `TestAFollowerWhoseTokenWasRetiredCanBePromoted`.
