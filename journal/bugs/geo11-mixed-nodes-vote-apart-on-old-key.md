# Nodes of two releases voted differently on a retry after 16 resets

State: fixed, and never released.

**Found by** a review of [the fix for keys after 16 resets](unsent-keys-end-after-16-resets.md), and by the eleventh independent test of regions. At level 11, a sound replica was outvoted on a keyed retry just after a promotion.

**Cause.** Below level 12 the new code cut every past to 16 timelines. Earlier releases do not cut that of a copy.

**Fix.** Nor does this one.

**Cost.** None.

**Tests.** `TestAKeyOutlastsManySwitches`.
