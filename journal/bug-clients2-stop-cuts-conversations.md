# A stopping gateway cut off a fetch after a second between requests, and a push after a minute

State: fixed.

**Found by** the second independent test of clients, with a slow check of local history and with a slow pre-push hook.

**Cause.** The gateway guessed by time alone whether a conversation had ended.

**Fix.** Stock Git closes its connection when it is done, so the gateway waits while that is open. Other clients keep theirs in a pool, and waiting for those would hold up every stop.
They and proxies keep the two times, which the manual now gives.

**What remains.** The gateway closes a connection that is silent for `limits.keep_alive_time`, and then knows no more of that client.

**Test.** `TestAStoppingGatewayWaitsForGitWhileItsConnectionIsOpen`.
