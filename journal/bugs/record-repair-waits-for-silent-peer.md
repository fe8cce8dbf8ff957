# A repair waited for a source that was known to be down, and pushes failed meanwhile

State: fixed.

An outside tester found it, with `record-repair-waits-for-silent-peer.sh`.

**How it showed.** A node was paused for 4 s, and missed some pushes of 1 MB. Just after it was resumed, the node that it
copied from was paused. The third had all that it lacked, yet a few pushes waited for over four seconds and were refused
with `no quorum`.

**Cause.** A copy stayed with its source until `streams.Watch` had missed two pings, though heartbeats find the node down
after 500 ms. That used up the five seconds of the pushes that waited for the copy.

**Fix.** A copy [heeds the heartbeats](core-hung-source-stops-move.md).

**Test.** Those of that fix, and `TestARepairLeavesASourceThatIsKnownToBeDown` (`internal/tools/sim`).
