# What a busy process lost its time to

These decisions stand.

## The problem

On [the loop](one-loop.md), 16 cores served 2,190 pushes a second with five reads each, where `7eb7592` had served 3,000. A gateway had a queue, and used three cores while four were idle.
A profile of processor time was flat, and showed no lock. A profile of contention did: two thousand times a second, a runner waited for a role's lock.
Go spins for about 3 µs and then parks. Among goroutines the thread would take another. A runner's thread has none, so it sleeps, and waking it takes some 100 µs.

## What each change gains

A closed loop with five reads for each push, one gateway, and six cores for the servers. One run each on one machine, in this order.

| | Pushes/s | ms of processor time |
|---|---|---|
| Before | 718 | 6.44 |
| An event that finds its role busy is left to the runner that is there, and the scheduler makes no system call under its lock | 920 | 5.37 |
| And huge pages for the heap | 1,057 | 4.61 |

- **Huge pages** had been tried and [dropped](speed.md), as 190 real pushes a second showed nothing. They are on only while the loop is busy, and for half of the budget.
- **A publish that rides** on other traffic: at 600 pushes a second, 5.29 ms against 5.52, as the means of eight alternated runs on four machines. Single runs varied by more than that.
  The nodes' time over the gateways' varied less, and fell by 3%. It waits only where batches come often. In a sparse fleet its timer would cost what the message does.
- **Time slices of 0.25 ms:** at 3,500 pushes a second on 16 cores the p99 was 33 ms against 90, and the time 3.2 ms against 3.0, in one run each.
- **Smaller things,** not timed apart: the access log's lines are made in batches, a task does not watch its context while it waits for the cluster, a connection's timer is not moved for each request,
  and a probe of an unchanged repository carries no state. A listing fell from about 125 allocations to 87.

## What did not pay, or was not built

- **A loop for each core, each with its own connections.** To bound its gain, three gateways ran with one runner each, and then with as many as they liked: 1.71 ms against 1.81. One gateway with several runners took 1.42, as it batches more.
- **Huge pages for the code:** nothing.
- **Capabilities from a cache of any age** would save a fleet's nodes about a sixth of their wake-ups. But a repository that was made again in another object format would fail one command at each gateway, and a 404 would come late.
- **A probe that passes from replica to replica** saves one message in four, and no node a wake-up.

## Where the time is now

A gateway at its limit spends a quarter of its time in the kernel's sending and receiving, 7% on parsing HTTP and 9% on memory. Nothing else reaches 4%.
With Git's connections, the TLS handshake is a third. A saturated node spends 28% on checking objects, 11% on the log and about a quarter on the protocol and its messages.
At low rates each wake-up finds the processor's caches cold, so that the same work takes three times as long.

## Against `7eb7592`

Three alternated runs of 5 to 10 s on a quiet 32-vCPU machine, with one generator, at `2aa0904`. Cells are the median and the range.

| | `7eb7592` | Now | Ratio |
|---|---|---|---|
| `cost`, ms | 8.38 (8.32 to 8.97) | 4.08 (4.08 to 4.17) | 0.49 |
| `cost-git`, ms | 16.4 (15.5 to 17.5) | 7.97 (7.46 to 8.65) | 0.49 |
| Its p50, ms | 6.2 (6.1 to 7.3) | 7.5 (6.9 to 8.0) | |
| `cost-real-git`, ms | 26.5 (26.3 to 28.4) | 13.8 (13.7 to 14.3) | 0.52 |
| `cost-sparse`, ms | 10.8 (10.5 to 11.5) | 6.01 (5.65 to 6.06) | 0.56 |
| `saturated`, pushes/s | 7,993 (7,006 to 8,664) | 11,298 (10,327 to 11,816) | 1.41 |
| Its ms | 1.87 (1.74 to 2.11) | 1.32 (1.26 to 1.42) | 0.71 |
| `one-repository`, pushes/s | 7,777 (7,371 to 8,436) | 11,073 (9,132 to 11,098) | 1.42 |
| `peak` at 3,500, p99 in ms | 3,011 (940 to the timeout) | 43 (23 to 57) | |
