# Behind Caddy, the first write that is given to a dead gateway gets 502

State: open.

**Found by** the independent test of the clients, with Caddy 2.6.2. Later versions were not tried.

**How it shows.** A gateway dies. If the first request that Caddy gives it, within the 2 s until the health check, is neither a GET nor a HEAD, that gets 502 though it reached nobody. So do any that Caddy gives it at the same moment.
Nothing is lost or repeated, and later requests are served. Send it again, or use another of the supplied proxies.

**Cause.** The failure to connect closes the body, so Caddy cannot send it elsewhere.

**Tried.** With `lb_retries`, the second try fails with `invalid Read on closed Body`, and [takes the other gateway out of use](bug-proxies-fail-after-gateway-dies.md).

**Test.** `TestOtherClientsProxiesTurnFromAGatewayThatHasJustDied/caddy`, expected to fail.
