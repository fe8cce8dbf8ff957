# An idempotency key ends early after 16 resets with a switch among them

State: open.

**Found by** a test of regions, in which keyed retries got 409 after the 16th switch of a day. The retry runs as a new request.

**Cause.** A key counts only while the repository's past includes its write, and the past has the last 16 timelines.
The same cut hides carried events, for which a webhook gets `lost_through`.

**Left to try.** Keep every timeline of the last day. Replicas vote by the past, so that needs a level, and a state itself has only 33 timelines.

**Tests.** `TestAKeyOutlastsManySwitches` expects the failure.
