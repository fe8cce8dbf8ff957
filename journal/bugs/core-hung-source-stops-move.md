# A move waited for ever for a source whose disk hung

State: fixed.

An outside tester found it, with `core-hung-source-stops-move.sh`.

**How it showed.** A node was drained, and its disk hung in the middle of the copy. The two other members had
everything. But one batch of about 24 repositories waited for the hung node, so the move did not end, and those stayed
at two good copies.

**Cause.** `View.Small` takes the repository's write lock, which a push that waits for the disk holds. A copy pinged its
source, but knew nothing of that node's disk. Snapshots, packs and objects could wait in the same way.

**Fix.** Every copy between nodes heeds the heartbeats (`streams/patience.go`). Once its source is down or that node's
disk has hung for 5 s, and nothing comes, the copy waits only as long as it had run, and 4 s at most. The repair then
asks another source. A deadline was not used, as no time suits both a batch and a repository of 100 GB.

**Cost.** A copy may be begun again where a longer wait would have done. The work that is lost is no longer than the wait.

**Test.** `TestASessionLeavesANodeWhoseDiskHangsOnlyWhileItWaitsForIt` and `TestASessionWaitsForItsNodeAsLongAsThatHadServed`
(`internal/services/streams`), and `TestAMoveTakesFromAnotherSourceWhatAHungOneDoesNotSend` (`internal/tools/sim`).
