# A commit deep in a deleted branch can land again if dates are wrong

State: open.

**Found by** the work on [the cost of deletes](landing3-each-delete-reads-16384-commits.md).

**How it shows.** A branch other than the default one, `main` and `master` is deleted, and made anew without a commit that lay beyond its nearest 256. That commit lands if it is dated after the last commits that built on it, and brings no refused commit with it. Earlier releases do so beyond 33.

**Why it stays.** Only the whole history tells its greatest date. To read it makes every delete slow, and to assume the present refuses new work.

**An attempt that was undone.** In `e1a5894f` a delete took eight ranges that covered the dates of its whole history, from a cache in memory. That kept the commits off, but the independent test of storage found two worse bugs:
- With 700,000 commits, the first delete after a start took 70 to 95 s on a busy machine. A replica that had restarted replayed it with every later entry waiting, so the loss of another node stopped all pushes for half a minute.
- Ten commits dated 2000 above one from the future made a range cover the present. The new branch then refused every landing.

Another attempt should store the ranges with the landing index, defer a delete until a majority has them, and have a replica that missed the vote take the majority's record.

**Tests.** `TestADeleteOfAnotherBranchTrustsNoDates` and `TestACommitFromTheFutureDeepInADeletedBranchStaysOff` are expected to fail.
