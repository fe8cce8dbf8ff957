# Behind nginx, a gateway that was stopping never drained

State: fixed.

The independent test of clients stopped one of two gateways behind the supplied nginx settings, under steady traffic. It served for all of `stop.drain`, and then cut off pushes.

nginx moves on only the GETs that are refused, and kept sending POSTs of conversations that had begun at the other gateway. Nothing tells those from the gateway's own, so it was never idle.
Behind a proxy it now closes its listener after a minute, and ends each connection after its next answer. A refused connection is the one failure after which nginx sends a POST elsewhere.
To close the idle connections at once would race with the requests that are on their way.

The cost is that a conversation which needs a new connection after that minute fails if the proxy has no other gateway. `TestAStopEndsThoughAProxyGoesOnSendingPosts` shows it.
