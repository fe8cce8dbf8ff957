# A move waits for ever for a source whose disk hangs

State: open.

An outside tester found it, with `core-hung-source-stops-move.sh`.

**How it shows.** A node is drained, and its disk hangs in the middle of the copy. The two other members have
everything. But one batch of about 24 repositories waits for the hung node, so the move does not end, and those stay at
two good copies.

**Likely cause.** `View.Small` takes the repository's write lock, which a push that waits for the disk holds.
`peers.Small` has no deadline, and pings the node but not its disk. `reviewRefill` keeps the batch's repositories from
any other source, unless a push cannot do without them.

**Fix.** No fix has been tried.

**Test.** `TestAMoveTakesFromAnotherSourceWhatAHungOneDoesNotSend` (`internal/tools/sim`) finds no other source asked
after five simulated minutes. It is expected to fail. The simulator has a model of the copier, which a deadline in
`peers.Small` must change too.
