# A node that was only busy was marked as having a slow network

State: fixed.

An outside tester found it, with the load of `refill-compaction-silences-node.sh` and no fault.

**How it showed.** Three nodes with a core each took 1,600 pushes a second. In 62 s there were 14,200 changes of coordinator. Nodes were
marked `slow network` for delays of 35 to 320 ms, on a network with none. The largest wave followed two nodes' collections.

**Cause.** A round trip includes the time that a message lies in a socket, on either side. While the collector or a compaction has the only
processor, that is 20 ms or more at each step, for a second or two. Four such windows of 100 ms make a mark. The excuse for a backlog did not
help: the backlog counts only tasks that the loop has queued, and the excuse goes by its median. A busy node also reported its own waits
as its round trip to its peers, which marked it a second way.

**Fix.** The loop measures how long the process's own use of its processors has kept it from its sockets (`loop.Busy`), and each header carries
that. A node is judged by its round trips less twice that time for each side, and reports the same of its peers. Timeouts still go by whole round trips.
A process that is paused or starved uses no processor time, so it is still found slow. [background-work.md](../background-work.md) has the options and the figures.

**Cost.** A link that is slow by less than twice the waits at its ends is not found until those end. The loop reads the process's clock up to
200 times a second. A peer of release 0.8.0 ignores the three bits, and says none.

**Tests.** `busy_test.go` in `internal/protocol/health` and in `internal/base/loop`, and `TestAHeaderCarriesHowBusyItsSenderIsInBitsThatEarlierReleasesIgnore`.
