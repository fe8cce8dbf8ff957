# After a run was killed in its expiry, later runs missed the bundles that it had removed

State: fixed.

**Found by** the independent test of packs. With a longer `--keep`, each failed until the manifest was removed by hand.

**Cause.** Nothing recorded that a chain had expired.

**Fix.** Its manifest is marked before any file goes. A marked chain has no states, and any run removes it.

**Cost.** One more write for each chain that expires.

**Test.** `TestNothingThatIsNeededIsRemoved/killed-expiry`.
