# A purge that got 412 destroyed the repository's stage

State: fixed.

**Found by** the second independent test of the operator's tools. The running import had to send everything again.

**Cause.** The stage went before `If-Match` was checked.

**Fix.** The stage goes only if the generation is the one that is meant.

**Cost.** One more read for a purge or a prune with `If-Match`.

**Test.** `TestARefusedPurgeLeavesTheStage`.
