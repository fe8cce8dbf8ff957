# An export had deltas before their bases

State: fixed.

**Found by** reading, after every other writer of packs had been made to put bases first.

**Cause.** A large push is stored with the bases of its deltas at its end, as `git index-pack --fix-thin` stores it, and `quorate export` copied stored packs. Git reads such a pack from a folder, but not every library can index it afresh.

**Fix.** The export writes such a pack again. A damaged one is still copied as it is.

**Cost.** An export reads the header of every entry, and needs room for one such pack twice.

**Test.** `TestAnExportPutsBasesBeforeTheirDeltas`.
