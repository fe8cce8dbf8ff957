# How the log writes

Superseded: the log now [syncs on a thread, into zeros](where-a-push-waits.md). The sections here chose Linux's AIO and then io_uring, by their processor time and not by a push's wait.
Direct writes and a helper process were built and not taken.

## The problem

A thread that waits in `fdatasync` is dear in Go. The runtime's monitor wakes, polls every 20 µs, and gives the processor to another thread.
One durable write of 12 KB cost the process 27 context switches and 1.2 ms. A node on one event loop could not wait there at all.

The plan was to overwrite segments of zeros with `O_DIRECT|O_DSYNC`, by a system call that Go's scheduler is not told of.
But if such a call blocks, the next collection waits for it, and the whole process with it. A stalled disk must cost nobody time.

## Which calls block

| Call | What Linux does | Longest call, with the file system frozen for 1 s |
|---|---|---|
| `io_submit` of a direct write | It waits for a frozen file system. On ext4, `file_modified` may also wait for the journal. | 1,039 ms |
| `io_uring_enter` of a direct write | `io_kiocb_start_write` has only tried the freeze's lock since late 2024. Kernels without that fix wait. `file_modified` is the same. | 0.4 ms |
| The same with `IOSQE_ASYNC` | A worker thread makes every write. | 0.2 ms |
| A write to the page cache | It waits as the first does. | 1,027 ms |
| `io_submit` of an `fdatasync` | `aio_fsync` only queues work for the kernel. | Not timed |

So only the last call and io_uring's worker can be hidden from the scheduler. Docker's default filter refuses io_uring, and allows AIO.

## One write

[The experiment](experiments/log-writes/main.go) writes from a task, on a quiet virtual machine with 2 vCPUs, Linux 7.3 and ext4 without a journal.
Cells are medians of three short runs: µs of the process; its context switches; µs of the whole machine, with the kernel's workers.

| Way | Into | 30 a second, 12 KB | 400 a second, 12 KB | 1,000 a second, 64 KB |
|---|---|---|---|---|
| No write, only the timer | | 124; 1.1; 395 | 110; 1.9; 147 | 58; 1.3; 70 |
| Detach, write and `fdatasync` | The file's end | 830; 14; 1,203 | 1,197; 27; 1,317 | 664; 15; 747 |
| **Write, and `fdatasync` by AIO** | The file's end | 325; 4.1; 992 | 164; 2.8; 473 | 104; 2.6; 261 |
| The same | Zeros | 307; 4.1; 881 | 149; 2.7; 380 (two runs) | 86; 2.6; 184 |
| Direct, by AIO | Zeros | 353; 4.1; 758 | 219; 2.9; 374 | 105; 2.3; 187 |
| The same, hidden (unsafe) | Zeros | 260; 2.1; 698 | 223; 2.5; 391 | 98; 1.9; 185 |
| Direct, by io_uring, hidden (unsafe) | Zeros | 277; 2.1; 729 | 221; 2.5; 372 | 112; 2.0; 200 |
| Direct, by io_uring's worker, hidden | Zeros | 358; 3.1; 810 | 257; 3.6; 422 | 142; 3.0; 232 |

The rows with zeros leave out the cost of writing them. Part of each saving only moves to the kernel's workers, as the third figure shows.

The wrong guess was that direct writes save the time. **Not waiting saves it.** In the process, every safe asynchronous way costs about the same.
Zeros save the rest, with or without `O_DIRECT`, because the sync then changes no metadata. That counts for more with a journal:
on a loop device, in single runs at 400 a second, they took the machine from 966 to 552 µs, and a write's wait from 1.5 to 0.7 ms.

## In a cluster

[A patch](experiments/log-writes/direct.patch) on `080ea7d` adds the other ways to the product, with a ring of 60 MB for direct writes.
Three nodes and two gateways had 5 vCPUs. Records did not yet run on the loop, so each commit still woke a thread.

| | Plain | **AIO sync** | AIO sync, zeros | Direct, zeros |
|---|---|---|---|---|
| Nodes' context switches for a push and five reads, at 300 a second (one run) | 45 | 31 | | 27 |
| Their system calls | 121 | 117 | | 100 |
| Nodes' ms for those, at 500 a second | 4.4, 4.2 | 3.9, 4.0 | 3.6, 3.8 | 3.6, 4.0 |
| At 14 a second | 14.4, 14.8 | 14.2, 13.8 | 14.6, 13.9 | 13.6, 12.6 |
| All servers' ms for a push, saturated: median of six, with a range of 1.5 to 2.5 | 2.0 | 1.7 | 1.9 | 2.0 |
| Bytes written for a byte pushed, at 500 a second | 1.8 | 1.8 | 3.9 | 3.0 |

Direct writes may save a node 5% more below saturation, which is about the noise of these runs. They would cost much:

- Every byte is written twice.
- The page cache no longer has the log. Folds and cleaning read it minutes later, long after any ring within the budget has lost it. These runs were too short to show that.
- A purge overwrites the log through the page cache, which is not safe beside direct writes to the same file.
- The last block is padded or written again, and segments end in zeros, which cleaning must tell from damage.

The way that was taken leaves the files as they were, and works on any file system. Try zeros again if a journal's commits come to dominate a push's wait.

## What is left

- Reads use `preadv2` with `RWF_NOWAIT`, hidden. On recent kernels a miss starts readahead, which can wait for a stalled device.
  So reads are hidden only while no write of the log is in progress. One that misses between the start of a stall and the next write can still hold up the process.

## Checks

With a disk frozen under 300 pushes a second, the p99 was 20 and 24 ms, against 28 ms for `7eb7592`, and nothing failed.
A machine with all three nodes lost power six times under load, and all 5,636 acknowledged pushes survived.
A build without the sync could serve none of its repositories after one such cut.
`go test -tags root ./internal/store/wal` cuts the power, fails a sync and freezes the file system, with both kinds of sync.

## A sync must not delay a death

A failover after a kill took 130 ms, and for most of that the dead node's sockets were still open. Linux tears down a process's memory before it closes its files,
and an AIO context is part of the memory. A ring of io_uring is a file, and is torn down in the background.

Three nodes took 300 or 25 pushes a second with reads, on three cores of a busy machine. Then each got SIGKILL, and a peer timed the end of its connection.

| Way | Kill to the peer's end of file, ms, nine kills | Nodes' ms for a push at 300 a second, two runs | At 25 a second, one run |
|---|---|---|---|
| AIO | 64 to 143 | 2.6, 3.4 | 8.5 |
| **io_uring** | 19 to 30 | 3.3, 3.3 | 7.7 |
| [A helper process](experiments/log-writes/helper.patch) | 16 to 33 | 3.9, 3.9 | 10.2 |
| A thread, which is the fallback | 12 to 40 | 3.6, 3.7 | 7.9 |

The first row leaves out the sync itself, which a thread of the kernel ran. The others include it, as io_uring's workers belong to the process.
The helper would have worked in any container, but cost more than the fallback. About 20 ms are left in every way, presumably to free the memory.

The request is one write with `RWF_DSYNC`, which pwritev2(2) and open(2) define as a write followed by `fdatasync`. It syncs only its own range, and all before that is synced already.
`IOSQE_ASYNC` sends it to a worker at once. So the copy to the page cache has left the loop too, and a frozen file system no longer stops the loop for 5 ms.

On 16 quiet cores at 2,000 pushes a second, the nodes took 1.72 to 1.75 ms a push with AIO, and 1.83 to 2.26 with io_uring. The medians were 8.8 to 8.9 ms, and 9.1 to 12.2.
The runs with io_uring each came first, and grew quicker in turn, so its cost is probably nearer the lower figures. Its workers were an eighth of a node's time in one profile.

The other price is in containers with a default seccomp filter. They allowed AIO, and now get the fallback.
