# One loop, or elastic threads

## The problem

Below saturation a push and its five reads cost 8.4 ms of processor time, with 296 system calls and 94 context switches. Most of that was waking threads:
Go wakes one whenever a goroutine becomes runnable and a processor is idle, and a push passed through some fifty goroutines.

## The two designs

**An own loop** (`internal/base/loop`). Work runs as coroutines. One thread waits in epoll and runs what becomes ready. More join when tasks queue, and a task that
must block says so first. [architecture.md](../docs/architecture.md#the-event-loop) describes it.

**Goroutines on elastic threads** ([the patch](experiments/elastic-threads/elastic.patch), on `4c94d51`). Tasks are pooled goroutines. `GOMAXPROCS` is 1 at rest,
doubles when the process uses 85% of what it has, and falls by one after three calm periods of 100 ms.
Everything else is shared with the loop: sockets, HTTP, the log and the checks. So the two differ only in how work is scheduled.
The patch does not add threads for a long job or a collection, which would probably improve its p99.

## Measured

A quiet 32-vCPU machine, three alternated runs of `scripts/targets`, with one generator. `cost` and `saturated` ran for 10 s on 5,000 repositories,
and `cost-sparse` for 15 s on 1,000. The loop is `4d4c2df`. Cells are the median and the range. No request failed.

| | `7eb7592` | The loop | Elastic threads |
|---|---|---|---|
| `cost`, ms of processor time | 8.42 (8.34 to 8.54) | **4.62** (4.39 to 4.86) | 5.13 (5.01 to 5.84) |
| Its p50, ms | 4.9 (4.5 to 5.0) | 5.1 (4.8 to 5.5) | 4.6 (4.2 to 5.1) |
| Its p99, ms | 16 (16 to 28) | **12** (11 to 17) | 65 (33 to 78) |
| Its reads' p99, ms | 9.8 (9.0 to 18) | **6.6** (6.3 to 7.5) | 42 (26 to 48) |
| `cost-sparse`, ms | 12.8 (11.0 to 12.9) | 5.41 (5.18 to 5.65) | 5.29 (5.23 to 5.59) |
| `saturated`, pushes a second | 8,215 (7,048 to 8,928) | 8,130 (7,655 to 8,319) | **9,883** (9,750 to 10,458) |
| Its ms of processor time | 1.84 (1.68 to 2.10) | 1.60 (1.59 to 1.76) | **1.50** (1.42 to 1.51) |

Both new builds wrote the witness's watermarks once a second, which has since been [taken out](idle.md#the-watermarks). That flatters `cost-sparse`.
These were measured afterwards in the same way, on 1,000 repositories, for 12 and 8 s:

| | `7eb7592` | The loop, at `82f032f` |
|---|---|---|
| `cost-sparse`, ms of processor time | 9.93 (9.30 to 11.3) | 6.12 (5.52 to 6.34) |
| `cost-git`, ms of processor time | 15.8 (15.5 to 17.7) | 9.09 (8.47 to 9.46) |
| Its p50, ms | 6.2 (6.1 to 7.3) | 8.2 (7.5 to 8.5) |
| Its p99, ms | 15 (14 to 31) | 15 (15 to 16) |

So with Git's connections the median wait is 2 ms longer. A likely cause is that work now queues behind TLS handshakes on one thread.

**The loop was chosen**, for a tenth less processor time and a fifth of the p99 at the load where a forge lives.
**It loses 18% when saturated**, where it uses 13 of 16 cores and the goroutines use 14.8. That cancels what the [leaner checks](lean-objects.md) gained.
The cause was [a role's lock](lean-requests.md), and is mended.

## Wrong guesses

- **That the saturated loop is short of threads**, because a task that waits for a mutex keeps its place among the runners. Allowing four times `GOMAXPROCS`
  changed nothing, in one run on a busy machine: 4,179 pushes a second against 4,199, and 5,105 with goroutines.
  That test hid the cause: more runners only put more threads to sleep on the same lock.
- **That the transport and the protocol were most of it.** With only those on the loop (`8781c31` against `f47d7f7`), the nodes fell from 4.78 to 3.63 ms and the gateways stayed at 4.1.
  A gateway gained nothing until [its requests](gateway-on-the-loop.md) were tasks too, and the nodes' next third came with [the log](log.md) and the rest.

## Choices within the loop

- **Two ways to sleep.** A busy process sleeps in `epoll_wait` without telling Go, so an event wakes one thread. Go then takes it for a running goroutine and interrupts it
  a hundred times a second, which an idle process cannot afford. So a quiet one lets Go's poller wait for the whole set.
- **A watchdog that costs no wake-up.** It is a timerfd that is put off while tasks keep being taken. A missing `Detach` therefore costs 5 ms, and never a hang.
- **`Detach` finds its task by the goroutine's id**, so that code deep in the store can call it without a parameter through every layer.
- **`Detach` ends at the next wait on the loop.** That suits a task with one slow step. Code that waits many times, such as the API, runs on a goroutine instead (`gateway/offloop`).
- **A replica's work leaves the loop for good.** A copy detached, waited for the log, and so came back before its next wait for a peer. Each such place needed another `Detach`, and a test found a missing one only by chance. Tasks that `loop.Work` starts now wait as goroutines do once they have detached.

## Not built yet

One owner for each repository, SSH on the loop, and one failure detector, estimator and way to retry.
