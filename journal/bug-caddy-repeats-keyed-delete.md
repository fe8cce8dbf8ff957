# Caddy and Traefik send a write twice if it has an Idempotency-Key and no body

State: open.

**Found by** the independent test of landings and proxies. A kept connection from Caddy to the gateway broke in place of the answer to a repository's DELETE with a key. The gateway got it twice, and the client got 404 for a delete that applied.

**Cause.** By reading, Go's `http.Transport` takes such a request for safe to repeat on a kept connection. The delete ignores the key.

**Fix.** None was tried. The proxies could keep no connections for writes, or the endpoints without a body could honour the key.

**Test.** `TestOtherClientsProxiesRepeatNoKeyedDeleteNorWriteToControl` is expected to fail for Caddy and Traefik.
