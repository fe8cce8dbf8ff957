# A primary served nothing from seven seconds after a repeated `regions remove`

State: fixed. No release had it. Found by the independent test of the fixes to removals.

**How it showed.** With two regions, each client was held for 30 s and refused, and `status` passed.

**Cause.** [The removal](last13-repeated-remove-stops-the-other-cluster.md) left no address to greet, but the region still counted as a rival, so the last look ran out. Its test pushed within that time.

**Fix.** A removed region with no address is no rival.

**Cost.** None.

**Test.** `TestRemovingARegionAgainChoosesAgainstItsPromotion`, which now waits that time out.
