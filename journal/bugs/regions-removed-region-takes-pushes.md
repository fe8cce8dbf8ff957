# A removed region that was forced took pushes again once it was cut off

State: fixed.

Found by an outside tester, with the script `regions-removed-region-takes-pushes`.

**How it showed.** It refused clients while it reached the region that had removed it. Ten seconds after the link was cut, it acknowledged pushes and said `Healthy`.

**Cause.** The refusal was kept only in the last greetings, and lapsed with them.

**Fix.** `Record.RefusedBy` stores it, whether it came from that region or through a follower. It ends when the operator removes that region, or when that region accepts this one again.

**Cost.** Stopping the other region no longer ends the refusal. `regions remove` does, and the status names that command.

**Test.** `TestARemovedRegionThatWasForcedStaysStoppedWhenItIsCutOff` in `test/regions`. The simulator checks it at every cut link.
