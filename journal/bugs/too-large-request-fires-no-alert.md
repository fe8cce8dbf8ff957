# A request that could never fit fired no alert

State: fixed. Found by CI, in [the fix for large commits](browse4-large-commit-always-busy.md).

**How it showed.** A gateway kept refusing pushes that were larger than its memory for requests, and `QuorateOverloaded` stayed quiet.

**Cause.** The new refusal was not counted.

**Fix.** Every refusal for want of memory is counted.

**Cost.** None.

**Test.** `TestAGatewayWithoutRoomFiresAnAlert`.
