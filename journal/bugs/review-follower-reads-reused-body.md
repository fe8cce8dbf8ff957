# An early answer of the primary's ended a follower's gateway

State: fixed.

**Found by** the independent review of the gateway. The primary answered 503 or 413 during an upload, and the follower's gateway ended on a nil pointer.

**Cause.** The proxy's transport went on reading the client's body after the handler had returned. By then `httploop` had put that body in its pool, or given it to another client.

**Fix.** The transport gets only bytes that have arrived: see [the proxy's removal](review-follower-dies-of-100-continue.md).

**Cost.** As there.

**Test.** `TestWhatAFollowerPassesOnGetsThePrimarysAnswer` sends a body that is too large.
