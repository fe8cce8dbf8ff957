# A primary that was half upgraded or rolled back kept its follower unhealthy

State: fixed.

**Found by** the independent test of the fixes to regions. The follower's lag stayed unknown, and a planned switch was refused. No release had this.

**Cause.** One new gateway's word began [the fetching of earlier keys](copy3-upgrade-forgets-keys.md). The follower then asked any gateway, and asked an old one for ever.

**Fix.** It asks the gateway that gave that word, and stops if that no longer knows the call. It starts again once the primary is upgraded.

**Cost.** None.

**Test.** `TestAPrimaryThatIsRolledBackEndsTheFetchingOfKeys`. The half-upgraded primary was checked only with that independent test's script.
