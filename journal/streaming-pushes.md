# Streaming large pushes

These decisions stand. Unless marked, figures are from `scripts/targets` on a quiet machine of 32 virtual AMD EPYC processors, with 16 for three nodes and two gateways.
They share one disk, which took 1.2 GB/s from `dd`. Every history passed its check.

## The problem

A gateway spooled a whole pack and then sent it. Each node then wrote it, scanned it, and inflated every blob again to hash it. So a gigabyte took 6.2 s, the sum of its steps.
Beside twenty pushes of 50 MB, the p99 of 1,000 small pushes a second was 3,602 ms, where calm is 9.

Four things in the code could make a small push wait:

- The check of a large pack was never paused, and its eight workers were charged to no job.
- Each of the twenty synced 8 MiB at a time, so up to 160 MiB from each node stood before the log's write.
- Each chunk on a stream was allocated once by its sender and twice by its receiver, which kept the collectors running.
- The gateway read and hashed uploads outside any scheduler.

The peers' connections were never a suspect, as streams do not share them with messages.

## The roofline

Each node must hash a byte three times: SHA-256 names the pack, SHA-1 is Git's checksum of it, and SHA-1 with collision detection names the object. The first two are serial.
In a profile on a busy machine those were 36% of the time of a node and a gateway, copies were 18%, and TLS was 9%.
So a gigabyte needs about 1 s if every step has a core. On this machine two replicas must also share the disk, which takes 1.7 s, or 2.5 s for all three.

## The design

| Part | What it does |
|---|---|
| `staging.Upload` | Each node follows the gateway's spool as it grows. The pack's hash comes last, after the gateway's checks |
| `fanout.Copy` | The write, both checksums and the scan each have a thread, and share the chunks |
| `intake.Scan` | Finds the entries in the stream, and hands whole blobs to up to four hashing threads |
| `inflate.TryStream` | Our inflater with a sliding window, so a blob of any size needs 256 KiB |
| `streams.codec` | Reuses the memory of chunks |
| `disk.sharing` | One large write at a time beside the log, with rests |

**Neither of the new paths decides anything.** A failed upload is followed by the old call, which also serves nodes of the last release, so there is no new level.
A scan that meets anything odd is thrown away, and the old scan gives the verdict. The differential tests hold all three ways to Git's verdict, and the two staged ones to the same index.

These options were only reasoned about:

| Option | Why not |
|---|---|
| Pass the client's bytes straight on, with no spool | The slowest node would set the client's pace, and a node that restarts could not be sent the pack again |
| Let the old scan run over a growing mapping | Which complaint comes first, and the limit on expansion, depend on the pack's final size. Replicas could then differ |
| Have workers inflate blobs again, side by side | As quick, but a third more work for text |
| Give up the upload of a slow client | A node follows at most eight packs, and those reserve no memory of their class. That bounds the harm with no clock |

## What it gave

The parts went in together, and were not timed apart. These are alternated runs.

| | Before | After |
|---|---|---|
| 1 GB | 13.5, 6.2, 6.4 s | 2.03, 2.06, 2.00 s |
| Each megabyte of 4 MB of text | 30.9, 27.4, 28.5 ms | 10.8, 11.2, 10.9 ms |

With the data in memory a gigabyte took 1.92 s, in one run. So the disk is not yet the limit. We have no profile of that machine, and suspect the one gRPC connection to each node,
which decrypts on one goroutine, and the hashing of blobs of 4 MB, of which only two fit in the 8 MiB that may wait.

## Small pushes beside twenty large ones

These runs have 1,000 repositories and last 6 s. The last two rows are one run each.

| Large writes beside the log | Small pushes' p99 | Times calm | Reads' p99 | A large push, median |
|---|---|---|---|---|
| 512 KiB at a time, and a rest as long | 54, 40, 36 ms | 6.4, 4.4, 4.7 | 25, 19, 20 ms | 4.2, 4.1, 2.7 s |
| The same with the data in memory, so with no rests | 41 ms | 6.1 | 24 ms | 2.8 s |
| **256 KiB, and a rest three times as long** | 12.8 ms | 1.6 | 6.1 ms | 4.9 s |

**We had guessed that what remained was the disk. It was the processors.** Taking the disk away changed nothing, and reads, which never wait for it, were slowed too.
The large pushes moved only 240 to 370 MB/s, so the cores were not full on average. We infer bursts. The scheduler chooses jobs every 10 ms by what they have lately used.
A job that has been waiting seems to need no core, and then runs on seven threads. Each of five processes also takes all 16 cores for its own.

The turn at the disk eases that, as it lets one chunk through at a time, and a pack's pipeline holds only 4 MiB. The rest follows the time that the log is busy, so a quiet node loses little.

The whole row, with 5,000 repositories for 10 s and other changes of the same day, then ran three times. Only the first run counts, and it is less good.

| Stolen by the host | Calm p99 | Beside the large pushes | Reads' p99 beside them | A large push, median |
|---|---|---|---|---|
| 0.1% | 14.1 ms | **26.7 ms, or 1.9 times.** The slowest took 396 ms | 16 ms | 5.2 s |
| 68% | 10,000 ms, and 5,353 requests failed | 748 ms | 690 ms | 13.4 s |
| 35% | 560 ms | 28.9 ms | 19 ms | 5.9 s |

That calm was poor. Against the usual 8 to 9 ms, the first run is 3.0 to 3.3 times, so the target of three is met only narrowly, if at all. The reads show that bursts remain.
A gigabyte took 2.05 s with these steps, and a megabyte 10.9 ms, in one run with no small pushes beside it.

Folds take no turn. They write again all that the log does, so with a quarter of the disk they could fall behind for good.

## What still stands in the way

- **Work that writes nothing is not spread out.** Resolving the deltas of twenty packs of real history is paused with its job, but in bursts. The row in memory suggests six times calm. It was not measured.
- **The gateway still takes in twenty uploads in bursts,** and each large push is followed by a repack. We did not measure either apart.
- **Copies and repacks also get a quarter of the disk** beside a busy log. No long run has shown whether merges keep up at saturation.
- **A thin pack is hashed once more at the end,** on one core, as appending its bases changes the count in its header.
- **One huge blob is hashed by one core.**

## The cost of checking a small push

We profiled `BenchmarkReplay` again, and changed nothing. Inflating is 38% of a check, and its loop is in assembly already. Hashing is 13%, and filling the cache of objects 23%, mostly in the runs that begin with an empty one.
[lean-objects.md](lean-objects.md) puts the floor at three fifths of a check. That bounds the gain at about a seventh of a saturated push.
