# The supplied nginx sends a write to control twice

State: open.

**Found by** the independent test of landings and proxies. Control's disk stalled for 18 s during one `POST /api/v1/signing-keys`. The first gateway answered 503, nginx sent the request to the second, and two keys were added.

**Cause.** `call.fail` answers 503 for a transaction that timed out and may commit later, and nginx.conf moves any API request on after a 503. By reading, other writes to control are alike.

**Fix.** None was tried. The gateway should answer 504 once a write has been sent to control and its outcome is unknown. `Link.Txn` gives one error for that and for a failed read.

**Test.** `TestOtherClientsProxiesRepeatNoKeyedDeleteNorWriteToControl` is expected to fail for nginx. Its gateways are mocks, so it shows only nginx's half: a fix in the gateway needs a test of its own.
