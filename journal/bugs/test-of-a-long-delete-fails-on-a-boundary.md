# A test of a long branch's delete failed once in 64 runs

State: fixed. Found by a run of CI.

**How it showed.** `TestTheDeleteOfALongBranchWaitsForItsIndex` found that the index grew when it should have had nothing to do. It did so in 3 of about 240 repeats.

**Cause.** The test was wrong. Its default branch has one random commit, and one commit in 64 begins a segment, which the store then rightly indexes.

**Fix.** The test has the default branch indexed before it makes the long one. Its assertions are as they were.

**Cost.** None.

**Test.** That test, which then passed 900 times of 900.
