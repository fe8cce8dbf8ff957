# With nearly half of the nodes long dead, a power cut waits for an operator

State: fixed. Found by the independent test of the fixes to rights.

**How it showed.** Two of five nodes had died, and their groups had been moved. After a power cut, or a restart of one node together with a lone control, every request got 503.

**Cause.** It is the price of [a fix](core11-revoked-token-returns-beside-drained-nodes.md), which is kept as that bug was a wrong answer. The restarted node and the dead ones are a majority of the voters, which may have taken a revocation. The three that run hold the same bytes either way.

**Fix.** From level 13 the voters are chosen among the nodes that hold a group. The others leave by the same joint majority as a removed node, so every revocation is on a majority of the new list before that counts alone.

| Option | Result |
|---|---|
| Name the wait, and let `nodes trust` end it | The first fix. Safe, but a total outage until somebody comes |
| Leave out nodes that are being drained | It misses the dead ones, whose groups moved without a drain |
| Leave out nodes that are down | Gateways disagree about that, and would undo each other's lists |
| **Leave out nodes that hold no group** | The map says so, and every gateway wants the same list |

Reading the protocol again showed two holes that lists which change more often would have widened.

- A list can now come back, as when a drain is undone. A slow gateway could then end a second change on the strength of its rounds for the first. It now compares the row's version, and not only the lists.
- A restarted node with two lists waited only if it and the unread voters were a majority of both. But it may have been put back from a time when one of them counted alone. A majority of either now makes it wait.

**What is left.** The change takes some seconds, and needs control, a gateway and a majority of the old list. If half of the nodes are switched off before that, they count until one returns or they are removed. A dead node that still holds groups counts too.

**Cost.** A spare node no longer helps to confirm rights. Each gateway reads every group's members once for a change of the map, at most once a second.

**Test.** `TestAfterAPowerCutNobodyWaitsForNodesThatHoldNoGroup`, and `voters_test.go` and `nodetables_test.go` in `internal/control/clustermap`.
