# A follower sent one purge twice

State: fixed.

**Found by** the independent test of regions. The link broke after a purge with an `Idempotency-Key` had applied. The follower sent it again, which destroyed the next repository of that name.

**Cause.** Go's transport repeats a request that has this header and no body when a kept connection breaks. A purge has no use for the key.

**Fix.** For every write that crosses the link, `forbidReplay` spells the header in lower case, which the transport does not look for. The client gets 504.
An empty body would also stop the transport, but would be sent in chunks, after which a gateway closes the connection.

**Cost.** None.

**Test.** `TestAWriteWithAKeyIsNotSentAgainWhenAKeptConnectionBreaks`.
