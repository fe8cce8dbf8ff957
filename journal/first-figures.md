# The first version's published figures

This was the performance page of `6df6f7f`. Its figures flatter: the runs were short and on new repositories, the baseline was a slow build of Git, and the bots did not act as Git does.
[speed.md](speed.md) has that version on the corrected benchmark.

On one machine Quorate meets every required target that one machine can show, in the median of three runs. One run, on a disturbed host, missed the p99
at 2,000 pushes a second. Five aims are missed. The target for 1,100 nodes is missed: see [fleet.md](fleet-first-figures.md).

## Method

The machine was a 32-vCPU AMD EPYC virtual machine that ran nothing else, on a host with other tenants. Three nodes and two gateways had 16 vCPUs and the load
had the other 16, with one virtual disk, over loopback. fsync, TLS between processes, tokens and object checks were on.
The clients spoke plain HTTP/1.1 on kept connections, as a proxy that ends TLS would.

```sh
CGO_ENABLED=0 go build -o quorate ./cmd/quorate
export DURATION=8 STOCK_GIT=/path/to/git-2.56
scripts/targets ./quorate saturated --seed $RANDOM      # and so on, for each row; repair with DURATION=12
```

[bench.md](../docs/bench.md) describes the rows, the traffic and how waits are charged. The figures are of commit `60093f1`, and the baseline is `ca69ce0`.
They ran the whole table in turn, three times, with a new cluster and a new seed for each row. Stock Git is one unreplicated Git 2.56 on the servers' cores,
run after each round. A cell gives the median, then the worst in brackets; † marks a single run on another day's virtual machine.

**No run broke a promise. No request to Quorate at `60093f1` failed.** The baseline failed 1,143 in its worst run at 5,000 a second.

The host disturbed the first round: the vCPUs waited 859 s for it in the baseline's run and 218 s in Quorate's, against at most 25 s in the others.
That round gave the baseline's worst figures and about half of Quorate's. Machines differ too: a slightly earlier build saturated at 10,800 in runs of 5 s on another one.

## Targets

"Met" means in all three runs. Faults strike at 2,000 pushes and 10,000 reads a second, over 5,000 repositories.

| Work | Must reach | Aim | Quorate | Baseline | Stock Git | Target; aim |
|---|---|---|---|---|---|---|
| Pushes/s, saturated, no reads | 20× stock Git | 40× | 8,786 (7,928): 33× (33×) | 7,866 (7,059) | 265 (242) | Met; **missed** |
| p99 at 2,000 pushes/s, ms | 25 | | 10.6 (54.1); reads 4.0 (20.0) | 19.0 (3,293) | 50† at 20/s | **In two runs** |
| p99 at 5,000 pushes/s, ms | | 10 | 94 (191); reads 41 (107) | 121 (10,000) | | Aim **missed** |
| A disk stalls for 2 s: p99 over calm | 2× | No change | 0.7× (0.8×) | 0.7× (1.0×) | | Met; met |
| A node is killed: p99, ms | 100 | | 10.7 (10.7) | 18.8 (59.7) | | Met |
| The same: slowest push, ms | 500 | 50 | 41 (49) | 95 (142) | | Met; met |
| A node goes silent: slowest push, ms | 1,000 | 250 | 287 (331) | 254 (285) | | Met; **missed** |
| 300 racers: p99 to an answer, ms | 15× sooner than stock Git | 20 | 13.2 (22.1): 84× (51×) | 16.4 (80.5) | 1,136 (1,205) | Met; in two runs |
| Monorepo, 700 bots, full advertisement: commits/s | 20 | 30 | 182 (172) | 176 (136) | 1.4† with 50 bots | Met; met |
| The same, narrow advertisements | | 200 | 335 (335) | 130 (71) | | Aim met |
| The same, landed by the server | 1,000 | 3,000 | 3,680 (3,520) | 2,674 (2,496) | Not offered | Met; met |
| Pushes/s to one repository, five reads each | 7,500 | 15,000 | 7,830 (7,555) | 6,754 (6,069) | | Met; **missed** |
| A node returns with 5,000 stale repositories: current in, s | 10 | 3 | 3.3 (3.6) | 3.1 (7.2) | | Met; **missed** |
| The same: live p99 over calm | 2× | | 1.6× (1.7×) | 2.8× (4.7×) | | Met |

- The targets were set on a machine where stock Git reached 466 pushes a second. Against that, Quorate has 19×.
- The one-repository row has little margin. An earlier build fell to 7,426 in one run on a busy host.
- Bots that keep losing [wait their turn](advertisements.md) for an advertisement. The p99 of one attempt is 544 ms with full ones and 102 ms with narrow ones,
  where the baseline has 29. Bots learn the winner's tree from shared memory, without a fetch.
- The repair's p99 is over the 6 s after the node starts: 15 to 17 ms, against 9 to 11 when calm. In the worst second it was 17 to 27 ms, up to 2.5× calm.
- A fault's window is 2 s, so its slowest push depends on whether a pack of megabytes falls into it. Without a fault, the slowest push of a run took 28 to 280 ms.
- Stock Git's single runs lasted 15 s, and the one at 20/s had 500 repositories.

## The misses

**Throughput, and the p99 at 5,000 a second.** The servers run out of processor: they use about 14 of their 16 cores at 5,000 pushes and 25,000 reads a second.
At saturation nearly four fifths of the time goes to the nodes, whose profile is flat. It was taken on a busy machine, so only the proportions count.

| Part | Share of a node |
|---|---|
| Inflating the bytes pushed, and the bases of their deltas | 22% |
| Allocation and collection | 17% |
| System calls | 11% |
| Hashing | 8% |

With reads the gateways take a third of all processor time, and system calls are the largest part of that. The one-repository row
serves about 39,000 reads a second beside its pushes. [journal/speed.md](speed.md) lists what was tried.

**A silent node.** Noticing silence takes about 200 ms, and the node's groups must then be claimed. The slowest push was slower than the baseline's in each of the three rounds.
Reads also feel it more: their p99 in those 2 s is 30 ms, against 5 in the baseline's undisturbed runs, as a quiet repository's read is first put to a bare majority.

**Storms.** These were measured on earlier builds, and the last two are single runs on a busy machine.

- Beside 700 bots with the full advertisement, other repositories' push p99 was 8.8 ms (9.0), against 11.8 (37.4) when calm. That is 5 s of `quorate bench fleet --repos 500 --rate 200`.
- After a 6 s outage, a replica rejoins a saturated storm of 700 landing bots in about 15 s. With a `contend` storm on the cores that it shares, it only keeps pace.
- Beside `contend`, other repositories' push p99 was 20 ms, against 7 to 15 when calm. The gateway slows the storm for their sake, by 40% or more.

## Memory

Single runs on a busy machine. Memory is `RssAnon`, which leaves out mapped packs. [fleet.md](fleet-first-figures.md) has idle nodes and large fleets.

| Load | Most in a node | Most in a gateway |
|---|---|---|
| `contend` for 30 s, at `e029f12` | 667 MB | 405 MB |
| 2,000 pushes and 10,000 reads a second, for 100 s \* | 606 MB | 333 MB |
| The same, for 420 s \* | 991 MB | 418 MB |
| A push of 2 GB \* | 278 MB | 246 MB |
| 1,000 slow clients \* | | 332 MB |
| 1,000 clones that are never read \* | | 404 MB |

Rows with \* are of earlier builds, in which a gateway's collector had a fixed limit. For the 420 s, in which no request failed, a node's headroom was 96 MiB larger.
In a run of 330 s at that load, the p99 had no upward trend that stood out from the machine's noise, and the log levelled off at 3.1 GB a node once cleaning began.

A soak of 30 minutes at 250 pushes and 1,250 reads a second, with clones and purges, had no failure and showed no leak: see [the journal](audit-libraries.md#the-soak).
**None has been run at 2,000 a second.** That needs about 100 GB of disk.

## Real Git

From `scripts/real-git`, with Git 2.56, at commit 6a0c1f0. These are **single runs on a busy machine**: servers and clients shared 8 cores with
other work, at a load average of 45 to 80. Read them as sizes. One-commit times are medians of 9. Rows with \* are of an earlier build, at a load of up to 610.

| Work | Quorate | Stock Git |
|---|---|---|
| Git's own history: first push | 28.1 s | 36.4 s |
| First clone | 19.3 s | 32.3 s |
| Clone after housekeeping | 26.4 s | 35.5 s |
| One-commit push; fetch | 50; 51 ms | 99; 74 ms |
| Fetch of 1,000 small pushes | 0.36 s | 1.58 s |
| Clone after them; shallow clone | 28.3; 3.2 s | 26.4; 3.0 s |
| One-commit push; fetch, on 20,000 commits \* | 57; 58 ms | 115; 86 ms |
| The same, on 200,000 \* | 56; 59 ms | 118; 85 ms |
| A push of 2 GB \* | 39.8 s | 90.2 s |
| After 28,521 landings, with 30,000 references: clone; shallow clone | 8.1; 4.2 s | 6.4; 4.5 s |
| One-commit push; fetch, after them | 366; 686 ms | 590; 744 ms |

In four runs the clone after landings took 0.81 to 1.31 times as long as from stock Git, which had run `git gc`.
That storm lasted 21 s; one of an hour has not been run.
