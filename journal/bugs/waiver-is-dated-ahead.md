# A waiver was dated ahead, so pushes that had merely lost were kept aside

State: fixed.

Found by `TestTwoFullDisksAcknowledgeNothingAndSurviveACrash`, which failed in two runs of fourteen.

**How it showed.** With `--trust-disks`, two nodes restarted and the third had a new disk. A moment later the new disk kept a copy of a repository as one whose pushes "may have been acknowledged".
None had been, and nothing was lost, but `status` stayed unhealthy until the copy was deleted.

**Cause.** A node dates each waiver at least a millisecond after the last, and it waives once for each group. With 256 groups the last was dated a quarter of a second ahead, and with 16,384 it would be 16 s.
A recorded entry that loses is kept if it is older than the last waiver. In the run that we traced, the waiver was 122 ms in the future. 0.8.0 has the same code. One round in a refill probably made such losers commoner.

**Fix.** The waivers of one millisecond share a date. The member that is waived has been away for longer than that, so it cannot have heard of one and not of the other.

**What remains.** A replica that takes an entry before it has heard of a waiver still keeps it if it loses afterwards. That errs on the safe side.

**Test.** `TestAWaiverForEachGroupIsNotDatedAhead` (`internal/node`).
