# A nearly full disk stopped the prune of a fork that would have freed it

State: fixed.

**Found by** the independent test of storage. The prune kept under 1 KB, and failed again and again.

**Cause.** The fork's copy of its parent's unpacked objects had the parent's floor of free space, and not the prune's.

**Fix.** The copy counts against the floor of the fork's work.

**Cost.** None.

**Tests.** `TestAForksPruneMayUseTheReserve`.
