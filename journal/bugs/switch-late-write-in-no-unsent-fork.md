# A former primary acknowledged writes after it had compared its repositories

State: fixed.

**Found by** the independent test of switches. They were at no primary and in no unsent fork, and came back with a failback.

**Cause.** The first gateway to hear of the promotion began its sweep, while another still took writes.

**Fix.** A record that ends a region's time as the primary says that it is fencing. Nothing is compared or copied until a second write clears that, which follows once the first is in force at every gateway.
A write that ends as unknown may be committed later still, so its gateway compares that repository again. That part was found by reading, and has no test. If that gateway dies too, the write, which was never acknowledged, waits for the next read or sweep.

**Cost.** A former primary serves reads only once its control has stored both writes. That takes about six seconds longer beside a silent gateway.

**Test.** `TestEveryWriteOfAGatewayThatHearsLateIsInAnUnsentFork`, which rests on a race to fail without the fix, and `TestAFormerPrimaryIsFencingThroughAnyNumberOfTerms`.
