# With every queue full, a node could pass the least budget

State: fixed.

`TestFullQueuesStayWithinTheLeastBudgetAndSpareOtherTenants` found it on a machine that was also running other tests. With a budget of 128 MiB, the three nodes took 148, 199 and 113 MiB. A container that has this budget by default has 171 MiB, so one would have been killed.

**Wrong guesses:** that the collector fell behind, or that listings or pools were to blame. A build that wrote a heap profile at each new peak showed 64 to 100 MiB in one place.

## At a node

A fetch is first tried as short work, which no job admits and no budget counts. It read each stored stream whole, up to 4 MiB, and only then found that its pack would pass 512 KiB. Two dozen clones of a repository with a file of 4 MiB did that at once. How many overlapped depended on the scheduler.

Now a pack that has a limit refuses a stream by its length, having read at most 256 KiB of it. The same fetches may also inflate a tree or a file of up to 4 MiB. For any object over 512 KiB they now reserve memory from the share `ShortReads`. If there is none, the fetch is left to a job, which is counted.

## At a gateway

One of the first twelve runs with that fix failed at the gateway, which took 178 MiB. The machine had a load of 200 on 32 cores.

The SSH library makes a buffer for each packet, so discarding a hundred refused pushes made up to 700 MB of garbage a second. The runtime had stopped making those who allocate help, as collecting took half of the time. One collection that was kept from its processor counted all that garbage as live: 112 MiB, where those before it had found 46 to 56. The limit follows the live heap, so it went from 121 to 194 MiB, and the next cycle filled it.

Now only memory that three collections in a row find live raises the limit. And `memory.Brake` stops reading an SSH socket while the process is over the limit, for up to 250 ms in each 64 KiB.

## Numbers

The most memory in MiB, apart from the program's own pages, on that busy machine:

| | Runs | Nodes | Gateway |
|---|---|---|---|
| Before | 5 | 88 to 167 | 103 to 115 |
| With the node's fix | 12 | 81 to 88 | 102 to 178 |
| With both | 44 | 72 to 88 | 88 to 127 |

One of those 44 failed for [another reason](held-back-ssh-connection-keeps-its-memory.md). The 20 since that fix passed, ten of them with the newest Git. None of this ran under a cgroup's limit.

**Cost.** A process whose memory in use really grows past its budget collects without pause for two more cycles. At the least budget, a fetch that must inflate over 2 MiB always takes a job.

**Tests.** `TestAShortReadDoesNotLoadAFileThatItCannotSend`, `TestAShortReadInflatesALargeObjectOnlyIfThereIsMemory`, `TestOnlyMemoryThatLastsRaisesTheLimit` and `TestABrakeHoldsAStreamOnlyWhileTheProcessIsOverItsLimit`. The test that found the bug fails again for any process over 171 MiB.

**Still not charged:** a node's listing of all references, pools of checkouts in use, and objects of up to 512 KiB in short reads.
