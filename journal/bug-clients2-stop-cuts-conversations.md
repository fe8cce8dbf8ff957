# A stopping gateway cut off a fetch after a second between requests, and a push after a minute

State: fixed.

**Found by** the second independent test of clients, with a slow check of local history and with a slow pre-push hook.

**Cause.** The gateway guessed by time alone whether a conversation had ended.

**Fix.** Stock Git closes its connection when it is done, so the gateway waits while that is open. Other clients keep theirs in a pool, and waiting for those would hold up every stop.
They and proxies keep the two times, which the manual now gives.

The gateway closes a connection that is silent for `limits.keep_alive_time`. A push is then awaited for `limits.idle_time` more, as hooks can be slow.
A fetch is not, since a clone's connection is also silent during a long checkout.

**Cost.** A push whose hook fails after that long holds up a stop for as long.

**Tests.** `TestAStoppingGatewayWaitsForGitWhileItsConnectionIsOpen` and `TestAStoppingGatewayWaitsForAPushWhoseConnectionItHasClosed`.
