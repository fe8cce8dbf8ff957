# An idle process

These decisions stand. An idle node makes about a fifth of the context switches that it did, and uses 0.25 to 0.3 of the processor time.
The target for the time is a quarter, so that is reached only in the best run.

## How we knew

An idle node of three, with 5,000 repositories, used 12 ms and 225 context switches a second. A profile showed mostly the kernel and Go's scheduler.
So we counted wake-ups by goroutine in an execution trace. A node woke about 20 times a second, and each time cost about ten switches:
the runtime's monitor thread wakes too, and so do the threads that look for work.

All figures are from `scripts/targets`, with the builds side by side on eight cores of a very busy virtual machine.
Trust the counts. The times moved by 2 ms with whether a collection fell into the minute, which is why `idle` now measures for two.

## Each change

Each row adds to those above it. The transport still had its own goroutines, and its sweep four times a second.

| Change | A node's switches a second | A gateway's | Other gain |
|---|---|---|---|
| Before | 229 | 51 | |
| Pebble's compactions are granted on events. Its own scheduler polls every 100 ms | 150 | 55 | |
| No walk over the groups: a node's peers and the count of reopenings change only with the view | 152 | 53 | The two chores had run for 2.2 ms a second in the trace, and now for 0.02 |
| Periodic work shares one beat (`wake.OnBeat`), and a report or a cleaning wakes the node once, not twice | 86 | 51 | |
| A node's report checks its watch, and the gateway's webhook job waits for the view | 77 | 41 | Control answers half a read a second less for each node |
| A fixed window to control, so that gRPC sends no ping after each answer | 69 | 41 | |
| The transport on the event loop, with a rare sweep | 37 | 18 | A node uses 4.2 ms a second |
| No collection every two minutes while idle | 35 | 20 | A node uses 3.1 ms a second, beside 12.5 for `7eb7592` |

Two later runs of the last row gave 3.4 ms beside 11.7, and 3.8 beside 12.4. Every mount on the machine wakes a node, and other programs were making some.

At a fleet's load of 14 pushes a second, these changes and the next, without the event loop, took the nodes from 450 system calls
and 280 switches for a push and its reads to 350 and 204.

## The watermarks

The witness's file is written within 5 ms of each rise, and synced within 250 ms. Writing it once a second was built (`68e0b86`), and taken out again.
On the event loop at 14 pushes a second, it took the nodes from 424 system calls and 175 switches for a push and its reads to 366 and 132.

The argument for it was that rule 20 keeps one old disk safe even if every witness has forgotten it. But it weakened rule 16 in two ways:

- If two disks of three are put back, and the third node crashed within a second of their last writes, it may fail to notice.
- A witness that remembers nothing vouches for nothing. `SoundDisksRestartWithoutControl` failed, because the nodes of a young cluster were killed before they had saved
  each other's disks at all. Writing promptly after each new disk narrowed that, and did not close it.

A way to keep both would be a shared mapping of the file, which outlives the process and needs no system call. It has not been built.

## What is left

| Work | Why it stays |
|---|---|
| The report every 3 s, which is a read and then a write in etcd | Control's detection of silence rests on it, though in a fleet an idle node now [rests](idle-control.md). Rule 20 needs the read first, so that an outage of control puts no absence on record |
| A look at the data folder's path and at the free space, once a second | Every 3 s would save an estimated 0.4 ms a second, but an exchanged folder or a disk that others fill would go unnoticed for longer |
| Go's monitor thread, a third of a node's time | It polls every 20 µs whenever anything runs |
| The groups' sizes in each report | A few percent with three nodes. In a fleet a node has some 45 groups |
| A control's 45 ms and 1,000 switches a second | Most is etcd's own ticking. See [what an idle fleet costs control](idle-control.md) |

Keep-alives of streams end with their idle connections. Admission, the maintenance queues, the feed and `/readyz` had no timer while idle,
and the comparisons every 30 s did not stand out in the profile.
