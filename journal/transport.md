# Carrying messages between processes

A push is about 25 messages, and the aim is 20,000 pushes a second. What matters is the wait for one
hop and the CPU for one message.

## gRPC streams or plain frames

Both were built with the same mutual TLS, the same generated encoder and the same rule for batches:
write whatever is queued, and never wait for a timer. The gRPC side has one long-lived stream, pooled
buffers and fixed 16 MB windows. One exchange is 1.5 KB out and a short answer back.

```
go test -cpu 4 -bench . -count 3 -benchtime 700ms journal/experiments/grpc-transport/compare_test.go
```

Medians of three runs, with both ends in one process on a shared 32-core AMD EPYC virtual machine. CPU
covers both ends. Waking an idle core is slow there, so take the figures as a comparison only.

| In flight | Frames: round trip | gRPC: round trip | Frames: CPU | gRPC: CPU |
|---|---|---|---|---|
| One each millisecond | 59 µs (40 to 166) | 215 µs (190 to 227) | 206 µs | 363 µs |
| 1 | 76 µs | 122 µs | 122 µs | 175 µs |
| 16 | 132 µs | 168 µs | 16.5 µs | 21.2 µs |
| 256 | 780 µs | 801 µs | 10.1 µs | 8.9 µs |

Frames won. A hop has one hand-off, from the sender to the writer, and the reader delivers. gRPC has
three: to a goroutine that may block in `SendMsg`, from it to gRPC's writer, and from gRPC's reader to
`RecvMsg`. With very deep batches that stops mattering and gRPC is level or slightly ahead, but a real
fleet spreads its messages over many pairs and lives in the first three rows.

Owning the socket also lets the heartbeat see whose fault a silence is, which gRPC hides.

Two guesses were wrong. CPU for an exchange with 256 in flight, three alternated runs each:

| Variant | CPU |
|---|---|
| As shipped: a system call for each 16 KB TLS record | 9.7 to 14.6 µs |
| Gathering a batch's records into one system call | 10.4 to 12.8 µs |
| That, and yielding before a flush so that the batch grows | 11.3 to 13.2 µs |

Neither showed above the noise, at any depth, so neither was kept.

## A fleet batches nothing

A node of the fleet handles 180 messages a second, each after a sleep. A profile put 19% of its time in `futex` and 24% in other system calls.
`perf` showed what Go's profile cannot: 22% in the runtime's monitor thread. Any announced system call in an idle process wakes it, and it then polls every 20 µs.

120 nodes on six machines, at the fleet's load for each node. The figures are the nodes' totals for a push and its five reads, one run each. The hosts matter more than the last three rows differ: an hour later the same
machines took 70% more time for the first row.

| Build | Processor time | Writes | Threads woken |
|---|---|---|---|
| `6df6f7f` | 13.3 ms | 62 | 437 |
| With pings only on doubt, and one-round pushes | 9.4 ms | 48 | 328 |
| With the three changes below | 8.8 ms | 36 | 253 |
| That, with `GOMAXPROCS=1` | 9.7 ms | 37 | 211 |

- **The sender writes a lone message itself,** once its event has released the loop's lock. It never waits: what the kernel does not take is left for the writer. A pair with over 5,000 messages a second still goes to the writer, where batches form.
- **Reads and writes of sockets are not announced** to the scheduler, as they cannot block.
- **A bare majority is asked unless the last probe met an entry in flight.** The old test was whether the repository had just been located. A real fetch is three requests in a row, so each made its own repository look busy.

We expected far more from the first two. They took two fifths of the `futex` time away, but the monitor thread is woken as surely by each read of the log, each
save of the peers' watermarks and each fsync. What remains is spread thin. One thread for each node saved wake-ups and no time.

## Telling who is up

This section describes the first design. [slow-nodes.md](slow-nodes.md) says what replaced its fixed times.

Each batch says how much its sender has heard from the receiver. When that count rises, both
directions work, so ordinary traffic is its own heartbeat and a one-way cut takes both sides down.
A busy pair that has been quiet for 40 ms pings, and so does one whose last message has had no answer.
An idle pair pings every 8 to 12 s. [fleet.md](fleet.md) says why the first two are told apart.

A plain deadline would blame the peer in three cases where it is not at fault:

| Case | What happens instead |
|---|---|
| This process was paused | Silence is counted in 20 ms ticks lived through, not by the clock |
| This process is short of CPU | A tick does not count while the ping is unwritten, the reader is busy or the kernel holds unread bytes |
| The ping is behind a long message | The side that is reading sends pings of its own, whose count rises. A sender that is still encoding one writes filler |

The first version had no filler, and only paused its count while bytes were arriving. Short of CPU, a
test lost a 64 MB message: encoding it took over a second, and the receiver hung up. A message that came
in bursts was lost too, as the gaps added up. Now each arrival starts the count again.

A peer that gets no CPU at all for 200 ms cannot be told from a silent one, and is counted as down.

After a second of silence the connection is closed and dialled anew, as TCP's back-off would otherwise
hide a healed partition for seconds. (A fleet waits longer for a peer that is only slow: see [fleet.md](fleet.md).) A redial waits only about 100 ms for its SYN, for the same reason.

On loopback, four trials each: a closed connection showed in 0.2 to 0.3 ms, silence in 175 to 186 ms,
and a restarted node in 3 to 28 ms. An idle process with 90 peers used 0.99% of a core when it pinged
every 5 s and looked four times in between, and 0.42% as shipped.
