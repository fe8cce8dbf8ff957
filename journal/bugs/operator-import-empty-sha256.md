# An empty SHA-256 repository was imported as SHA-1

State: fixed.

**Found by** the independent test of the operator's tools. Every later import then failed.

**Cause.** The format was taken from a clone, and Git 2.39 makes every clone of an empty repository SHA-1.

**Fix.** For an empty source, the format is the one that its server announces, read from Git's trace of the packets. A server that announces none, as over dumb HTTP, still gives SHA-1.

**Cost.** One more request to an empty source.

**Test.** `TestAnEmptySourceKeepsItsObjectFormat`.
