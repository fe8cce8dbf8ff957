# One bad bit in an index had a node send another object

State: fixed.

**Found by** the independent test of storage. A flipped bit made a file's offset that of another entry. Every clone then failed for a missing object, and the replica noticed nothing.

**Cause.** Once a pack's order was cached, a copied entry's number came from its offset. So the other entry was checked against its own CRC.

**Fix.** An entry is checked against the CRC beside the id that was looked up. The order, which names the bases of deltas, is made only from an index that has passed its checksum.

**Cost.** One more pass over an index when its order is made.

**Tests.** `TestAnOffsetThatLeadsToAnotherEntryIsDamage`.
