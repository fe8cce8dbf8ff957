# A commit deep in a deleted branch can land again if dates are wrong

State: open.

**Found by** the work on [the cost of deletes](landing3-each-delete-reads-16384-commits.md).

**How it shows.** A branch other than the default one, `main` and `master` is deleted, and made anew without a commit that lay beyond its nearest 256. That commit lands if it is dated after the last commits that built on it, and brings no refused commit with it. Earlier releases do so beyond 33.

**Why it stays.** Only the whole history tells its greatest date. To read it makes every delete slow, and to assume the present refuses new work.

**Tests.** `TestADeleteOfAnotherBranchTrustsNoDates` and `TestACommitFromTheFutureDeepInADeletedBranchStaysOff` are expected to fail.
