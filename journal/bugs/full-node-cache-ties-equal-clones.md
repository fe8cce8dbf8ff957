# With a node's cache full too, a stalled clone holds up equal ones

State: fixed.

**Found by** reading, beside [the same fault at a gateway](review-stalled-clone-holds-equal-clones.md). It needed a pack that fits neither the gateway's spool nor the node's cache.
The others then went at the slowest client's speed.

**Cause.** A node sent a shared pack to all while it was being made. So when its cache overflowed, every reader had some of the bytes, and none could go on from a pack of its own.

**Fix.** Only the request that began a pack gets it as it is made. The others wait until it is whole, and each has its own made if it overflows.

**Cost.** A second gateway's transfer no longer overlaps the packing. A pack that does not fit the node's cache is made once for each stream.

**Test.** `TestAStalledCloneHoldsUpNoEqualOneWhenTheNodesCacheIsFull`.
