# A prune failed large pushes in flight with a false `no quorum`

State: fixed.

**Found by** the independent test of storage. The pushes waited for their webhook, in a repository and in its fork.

**Cause.** A purge deletes the packs that were staged before it, as a refused push may hold the secret too. It could not tell which of them a push still needed.

**Fix.** The gateway holds the pack on the nodes, by an open stream, from before it is staged until the push has ended. A purge waits for that, and then deletes the pack.

**Cost.** A large push takes one more round trip, and one stream on each node. `repo erase` waits for the large pushes that began before it.

**Tests.** `TestAPurgeWaitsForAPushInFlightAndThenDeletesItsPack` and `TestAPruneFailsNoLargePushInFlight`.
