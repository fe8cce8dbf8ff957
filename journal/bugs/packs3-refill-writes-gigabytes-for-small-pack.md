# A refill of a pack of 274 KB wrote 8 GB of scratch files

State: fixed.

**Found by** the independent test of the fixes to packs, with 200 small edits of a file of 20 MiB.

**Cause.** [The new check of a copy](packs-index-bit-spreads-to-all-replicas.md) took each object alone. Large ones are not cached, so each delta wrote its base and its result to scratch files.

**Fix.** Large deltas are checked together by their base, which is inflated once. Their results are hashed as spans.

**Cost.** A refill still hashes the unpacked size of all that it receives.

**Tests.** `TestVersionsOfALargeFileAreVerifiedOverOneScratchFile`.
