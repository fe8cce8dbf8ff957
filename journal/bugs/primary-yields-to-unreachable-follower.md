# A primary yielded to a follower that it could not reach

State: fixed.

**Found by** a later independent test of regions, which replaced a follower's authority. Both statuses stayed healthy. A planned switch succeeded, and the former primary then refused every client.
A wrong `--own-url` or a firewall that is open one way did the same.

**Cause.** The follower's own greetings told the primary of its progress. Nothing looked at whether the primary's greetings arrived.

**Fix.** The primary's status names the failure beside the follower's lag, and it refuses to yield until a greeting succeeds.

**Cost.** None.

**Test.** `TestAPrimaryYieldsToNoFollowerThatItCannotReach`.
