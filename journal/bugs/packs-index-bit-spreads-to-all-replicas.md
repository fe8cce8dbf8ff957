# One bad bit on one replica lost a file on all three

State: fixed.

**Found by** the independent test of packs. A fork was pruned beside a wrong offset in one index, and the two other nodes were later refilled from that replica.

**Cause.** The repack copied [another entry](storage-index-bit-sends-other-object.md) under the file's id, with new checksums. Completing a thin pack, and copying one for a fork, did the same with a delta's base.
A refill or a move checked only the files' checksums.

**Fix.** No writer copies an entry that is not tied to its id. The receiver of a whole copy hashes every object of a Git pack, as an earlier release may have written such a pack. After a mismatch it asks another peer, and the sender verifies itself.

**Cost.** A refill or a move inflates and hashes each pack on one core, where it ran at the speed of the disk or the link. A pack of 15 MB with 24,480 objects took 1.2 s of processor time.

**Tests.** `TestAWrongOffsetGetsNoNewChecksums` and `TestACopyRefusesAWrongObjectUnderRightChecksums`.
