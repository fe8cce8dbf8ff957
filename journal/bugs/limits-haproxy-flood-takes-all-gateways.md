# Behind the manual's HAProxy, one bot took every gateway out of use

State: fixed. Found by an outside tester, with `limits-haproxy-flood-takes-all-gateways.sh`.

**How it showed.** A flood failed 83 to 96% of everybody else's commands with `No server is available`.

**Cause.** HAProxy made a TLS handshake for each request. It and the gateways spent all their time on those, and gave each up after 2 s, health checks included.

**Fix.** Above 100 requests a second, HAProxy keeps its connections, lets handshakes finish, and has last resorts with no check. See [a proxy under load](../proxy-under-load.md).

**Cost.** If a machine dies under such load, the requests that take its idle connections fail, and are not sent elsewhere.

**Test.** `TestOtherClientsHAProxyKeepsItsConnectionsUnderLoad`.
