# Replicas fell silent together while their databases compacted

State: fixed.

An outside tester found it, with `refill-compaction-silences-node.sh`.

**How it showed.** One of three nodes was down, and the others had a core each. At 2,000 pushes a second their databases
compacted within seconds of each other. Each answered no ping for about 0.7 s, so the gateway found them down. In four runs
2,032 to 6,221 pushes were told `busy` or `no quorum`.

**Cause.** Pebble writes a table with two goroutines, which hand each other blocks and never give way. Beside them and any timer of 10 ms,
Go runs a goroutine that has yielded only once in 0.6 s. [background-work.md](../background-work.md) shows why. Replicas write the same
bytes into memtables of the same size, so they flushed and compacted together.

**Fix.** The writer of a table gives way after each block, and rests while short work queues, unless the database is falling behind.
Each start draws the size of its memtables. The loop also keeps its processor for as long as others last kept it, and does not rely on Go to poll.

**Cost.** On a busy node a flush or a compaction takes up to eight times as long. Memtables are a sixth smaller on average, so there are a fifth more flushes.

**Tests.** `internal/store/db/pacing_test.go`, `internal/base/loop/background_test.go` and `TestABusyProcessWithOneProcessorDoesNotRelyOnGoToPoll`.
