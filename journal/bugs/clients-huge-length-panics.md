# A push that claimed the largest length got no answer

State: fixed.

**Found by** the independent test of clients. A `Content-Length` of 2^63-1 caused a panic, which was caught and logged.

**Cause.** `readSmall` added one to the length.

**Fix.** It first bounds the length by the most that it would hold.

**Cost.** None.

**Test.** `TestAPushMayClaimAnyLength`.
