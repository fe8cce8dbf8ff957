# A stopping gateway does not wait for a client that is busy

State: open.

The independent test of clients stopped a gateway while Git worked for three seconds between its listing and its fetch, and while a pre-push hook ran for 65. Both commands failed. Nothing is lost.

The gateway waits a second for a fetch's next request, and a minute for a push's. Git does not say that a fetch is over, except by closing its connection.
To wait for that would mend stock Git, but libraries and proxies keep their connections, and each stop would then last until those time out. It was not tried.

`TestAStoppingGatewayWaitsForAFetchWhoseClientIsBusy` shows it, and is expected to fail.
