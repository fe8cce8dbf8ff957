# Replicas fall silent together while their databases compact

State: open.

An outside tester found it, with `refill-compaction-silences-node.sh`.

**How it shows.** One of three nodes is down, and the others have a core each. At 2,000 pushes a second their databases
compact within seconds of each other. Each answers no ping for about 0.7 s, so the gateway finds them down. In four runs
2,032 to 6,221 pushes were told `busy` or `no quorum`.

**Likely cause.** Pebble's flushes and compactions run as plain goroutines, which never call `loop.GiveWay`. On one
processor the event loop then gets next to no turn. Why Go starves it for so long has not been proved. Replicas write
the same bytes into memtables of the same size, so they compact together.

**Fix.** No fix has been tried in the project. With the tester's patch, in which compactions give way, three runs failed
0, 0 and 1,565 pushes.

**Test.** Only the script shows it. It depends on Go's scheduler under load, so a test would not fail every time.
