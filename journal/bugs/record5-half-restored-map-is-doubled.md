# A gateway doubled a half-restored map, and repositories were "not found"

State: fixed. Found by the fifth independent check of the core, in [the fix for a missed doubling](core2-half-doubled-without-control.md).

**How it showed.** The groups are doubled, and some move. The machine of a lone control and a gateway is then put back to before the doubling. If a request reached the gateway while the nodes were writing their rows back, repositories got 404 for good, and could be created again.

**Cause.** The groups' rows are written back before the one that counts the doublings. On a node's word of the doubling, the gateway copied each lower half's row to the upper half, even one from after the doubling. It then offered those rows to control, where they outranked the true ones.

**Fix.** A map that has any configuration from after the doubling is not doubled on a node's word. It waits for control. Pins and heat are not copied in that way at all.

**Cost.** If control fails in the middle of such a restore, that gateway is refused until control is back.

**Test.** `TestWordOfADoublingMakesUpNoConfiguration`.
