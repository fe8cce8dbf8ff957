# A repair waits for a source that is known to be down, and pushes fail meanwhile

State: open.

An outside tester found it, with `record-repair-waits-for-silent-peer.sh`.

**How it shows.** A node is paused for 4 s, and misses some pushes of 1 MB. Just after it is resumed, the node that it
copies from is paused. The third has all that it lacks, yet a few pushes wait for over four seconds and are refused with
`no quorum`.

**Likely cause.** A copy stays with its source until `streams.Watch` has missed two pings, though heartbeats find the
node down after 500 ms. That uses up the five seconds of the pushes that wait for the copy.

**Fix.** No fix has been tried.

**Test.** `TestARepairLeavesASourceThatIsKnownToBeDown` (`internal/tools/sim`) shows that the replica asks no other
source meanwhile. It is expected to fail. It models a copy that lasts until its pings are missed, so a fix in the copier
must change that model too.
