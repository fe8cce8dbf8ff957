# With a node's cache full too, a stalled clone holds up equal ones

State: open.

**Found by** reading, beside [the same fault at a gateway](review-stalled-clone-holds-equal-clones.md). It needs a pack that fits neither the gateway's spool nor the node's cache.
The others then go at the slowest client's speed. One that has stopped is cut off after `limits.idle_time`.

**Cause.** A node sends a shared pack while it is being made. So when its cache overflows, every reader has some of the bytes.

**Why it is open.** Git may pack differently each time, so no reader can go on from a pack of its own. To drop the slow reader, or the others, would fail clones that now end.

**Test.** `TestAStalledReaderHoldsUpNoOtherThatHasBegunToRead`, which is expected to fail.
