# A push is refused for room that cached clones take

State: open.

An outside tester found it, with `known-cached-clones-fill-disks.sh`.

**How it shows.** Eight repositories of 10 MB are each cloned eight times, on disks of 400 MB. After every clone has
ended, a push of 150 MB is told that the disk is full, though it would leave over 100 MB free. The cache's files have no
names, so `du` does not show them. They go after five minutes.

**Likely cause.** A node keeps the packs of clones in up to half of its free space. `space.Meter.Expect` refuses a write
without asking the spool of `services/reads` to drop its idle answers.

**Fix.** No fix has been tried.

**Test.** `TestANodeDropsItsCachedClonesBeforeItSaysThatItIsFull` (`internal/services/reads`) shows that a node which
has refused a push for room still keeps an idle clone. It does not fill a disk: its push is too large for any. It is
expected to fail.
