# A proxy keeps its connections under load

**The problem.** The supplied HAProxy settings opened a connection for each request, so that none is ever sent to a machine that has just died. Over HTTPS a handshake costs more than its request, and comes before the gateway knows whose request it is. So no rule in the gate can tell a flood from a health check.

Each line is one run, on a very busy machine, at three times the capacity.

| Settings | Capacity, pushes a second | Others' commands that failed |
|---|---|---|
| Keep connections after 20 answers of 503 | 24 | 168 of 173. Gateways that are busy with handshakes refuse no request, so it never began |
| Keep them above a rate of requests | 104 | 163 of 171. Thousands of handshakes were each given up after 2 s, and begun again |
| Also allow 30 s to connect, with `tcp-ut` to find a dead machine | 130 | 47 of 173. The rate fell while all requests waited |
| Also keep them while 100 requests are in progress | 81 | 0 of 162 |

**Why not always.** A request that takes an idle connection to a dead machine fails, since a write cannot be repeated. Under load the idle connections are about as many as the busy ones, whose requests fail anyway. Without load, no request needs to fail.

**What is left.** In the last run HAProxy itself was short of processors, and the flood's own requests nearly all timed out. We did not try HTTPS to the gateways with the other proxies, whose supplied settings use plain HTTP.
