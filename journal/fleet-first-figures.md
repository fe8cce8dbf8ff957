# The fleet as first measured

These are the figures of the builds up to `6df6f7f`, against the targets of that time. Each read was then one request, and each repository had one commit.
[docs/fleet.md](../docs/fleet.md) has the present ones.

**1,100 nodes with 1.8 million repositories take 5,000 pushes and 25,000 reads a second, but at a p99 of 150 to 320 ms, not the 50 that is required.**
Each node had less than a fifth of a vCPU. At half the rate the p99 was 34 to 50 ms. A machine's death failed no request. A zone's
cut and return failed none at half the rate, and 0.2% at the full one. Throughput grew 0.85 times linearly to 12 nodes, and 0.62 times to 48, where 0.8 is required.

Every run of `quorate bench` ended with the history checker's pass. fsync, TLS, tokens and object checks were on. Each figure is from one run.

## On separate machines

| Role | Machines | vCPUs each |
|---|---|---|
| Nodes: 22 on each, in three zones, with `GOMAXPROCS=2`, one virtual disk and 16 GB | 50 | 4 |
| Gateways, with HTTPS | 12 | 6 |
| Control | 3 | 2 |
| Load; the monorepo's storm | 6; 1 | 6; 4 |

They were AMD EPYC virtual machines on hosts with other tenants, whose speeds differ by up to two times. Their network was tunnels in user space,
with a round trip of 1 ms or more and no further delay between zones. The tunnels took about 60% as much processor time as the nodes did.
Every repository had one commit to begin with.

```sh
quorate init --dir fleet --nodes-per-machine 22 --controls ... --gateways ... $(cat machines)
quorate bench fleet --dir fleet --repos 1800000 --part 3/6 --rate 100 --duration 1s   # sets up; on each of 6 machines
quorate bench fleet --dir fleet --repos 1800000 --part 3/6 --reuse --rate 5000 --warmup 8s --duration 30s \
    --start-at TIME --window 10s-15s --nodes node111,...,node132 --json > 3.json
quorate bench monorepo --dir fleet --narrow --warmup 8s --duration 30s --start-at TIME   # the storm
quorate bench merge *.json
```

### Load and faults

Each push has five reads. The storm is 700 bots, which race with narrow advertisements unless the row says that they land. Rows marked †
are of `cb86d49`, and the rest of `e029f12`. Waits are in milliseconds.

| Pushes/s | Beside them | Push p50 | Push p99 | Read p99 | Failed requests |
|---|---|---|---|---|---|
| 2,500 | Nothing; two runs, the first † | 16; 18 | 34; 50 | 13; 15 | 0 |
| 5,000 † | Nothing | 26 | 245 | 95 | 0 |
| 5,000 | The storm; two runs, the first † | 31; 33 | 318; 152 | 103; 74 | 0 |
| 5,000 † | A landing storm | 29 | 177 | 82 | 0 |
| | The 5 s after a machine is killed: all repositories | 32 | 263 | 99 | 0 |
| | Those with a replica on that machine (151 before; the target is 100) | 35 | 227 | 87 | 0 |
| 2,500 | A zone is cut off for 15 s | 21 | 279 | 80 | 0 |
| | The worst second of its return; calm again after 5 s | 236 | 2,808 | 1,983 | 0 |
| 5,000 | The storm, and a zone is cut off for 15 s | 43 | 10,000 | 245 | 1,121 of 75,000 pushes |
| | The worst second of its return; calm again after 15 s | 566 | 10,000 | 10,000 | 205 pushes and 1,505 reads in all |
| 4,000 | The storm, and about 30 random faults of one machine, in 110 s | 22 | 146 | 45 | 113 of 2.6 million, and 795 in the warm-up |
| 6,500 | Nothing | 47 | 412 | 126 | 0 |
| 9,000 | Nothing | 94 | 10,000 | 373 | 2,136 of 90,000 pushes |

The random faults were power cuts, pauses, one-way and two-way partitions and slow disks. They came a second or two apart, which is too soon for a restarted machine to be back.

**What gives first** appears to be the hottest repository, which takes 7% of all traffic, and which the generator gives at most 64 pushes at once. The pushes that
failed at 9,000, and nearly all during the cut, timed out before they were sent, while reads went on. Every wait grows with the rate, as the machines fill:
on two that were sampled, nodes and tunnels used 1.6 and 1.9 of the 4 vCPUs at 5,000 a second, and 1.9 and 2.7 at 9,000, apart from the kernel's work and what other tenants took.
The nodes were not profiled there, so the share of the miss that is Quorate's own is not known.

**The storm itself is slow here,** on nodes that share their machines: about 25 commits a second when racing, and 213 when landing, with 1,025 landings refused
for waiting too long. [Pinning](../docs/placement.md) gives such a repository machines of its own; that was not measured.

### Operating

| | Measured |
|---|---|
| A new cluster is healthy | 32 s after its processes start |
| Making 1.8 million repositories, with a commit each | 4 minutes |
| Every node and gateway is killed and started: healthy again | About 10 s |
| `status` | 1 s |
| `repo list` of all 1.8 million | 30 s |
| A member of control, at 2,500 and at 9,000 pushes a second | 0.63 and 0.68 of a core |
| An idle node, within a minute of load, on two machines | 0.6% and 1.2% of a core; the target is 1% |

### From 3 to 48 nodes

One node on each machine, held to one vCPU, with the same gateways. The load was a closed loop with 48 clients and 300 repositories for each node, with `--zipf 0 --reads 0`, for 10 s.

| Nodes | Pushes/s | Of linear |
|---|---|---|
| 3 | 1,094 | |
| 12 | 3,736 | 0.85 |
| 48 | 10,862 | **0.62** |

With 48, one push was refused, and the one node that was sampled was less than half busy. Under even load the clients gather behind the slowest machines, which would explain that; it was not proved.

## 1,100 nodes on one machine

`REPOS=50000 RATE=500 RATES="750 1000 1250" scripts/fleet ./quorate 1100` takes five minutes and about 45 GB. It gives the nodes 24 of 32 vCPUs.
On `60093f1`, with other load beside its first two minutes, the cluster was healthy in 44 s. No request failed as a machine was killed and returned, or a zone was paused and resumed.
The p99 was 73 ms at 750 pushes a second and 266 ms at 1,000, and requests began to fail at 1,250.

## A few nodes on one machine

Eight cores of a 32-core AMD EPYC virtual machine, on loopback, at low priority, with the load on the
same cores. Other work took much of those cores, so **times are upper bounds, and waits are only hints**.
These are of `ca69ce0` and earlier builds. [performance.md](../docs/performance.md) has a single node's repair on a later one.

### An idle node

One of three nodes, with 5,000 repositories.

| | Measured | Target |
|---|---|---|
| Serving after a stop; after SIGKILL | 0.18 s; 0.34 s | 2 s |
| Memory after a start; five minutes after load | 103 MB; 130 MB | 150 MB |
| Processor | 0.6% of a core | 1% |

Until then it held 240 to 280 MB: a node drops only what has been unused for two to four minutes.

### 1.8 million repositories on each of three nodes

642,000 had a commit and the rest were empty, for lack of disk. That is 360 times a node's share in the fleet.

| | Measured |
|---|---|
| Disk, each node | 3.9 GB. A repository with one small commit takes 5.5 KB |
| Serving after a start | 3.7 s, as it reads every row for the groups' digests |
| Memory after a start; while taking pushes | 360 MB; 1.1 GB |
| `status` | 0.14 s |
| `repo list` with a prefix, or one page | 0.1 s |
| A node returns with 4,300 stale repositories to find | Current in 17 s, for 12 s of its processor time and 9 s of one peer's |

### Repair storms and moves

Nine nodes in three zones, with 5,000 repositories each, under 300 pushes and 1,500 reads a second. Before
each storm, 85% or more of the absent nodes' repositories were pushed to. No push or read failed in these runs.
Only the flapping node kept within the target of twice the calm p99, among the three storms. A drain goes as fast as
`--moves-per-node` allows, and a lower value trades its time for the pushes' wait.

| Event | Done in | Push p99 before | During |
|---|---|---|---|
| A zone of three nodes returns | 6.1 s | 41 ms | 308 ms |
| A node is started and killed ten times, about a second apart | 4.7 s after its last start | 12 ms | 19 ms |
| A node returns, and 0.2 s later one in another zone is killed | Under 10 s | 8 ms | 20 ms |
| A fourth node joins a zone | 6.1 s | 73 ms | 79 ms |
| A node is drained | 11 s | 32 ms | 859 ms |

After the join the zone's nodes held 4,036 to 4,116 groups, within 1.5% of their share. After the drain,
and after a disk was emptied and refilled, every node was within one group of its share, and `verify` passed.

One more run, of a single node's return, had a test suite started on the same cores. Its calm p99 was
already 959 ms; the repair took 20 s, and 4,262 requests failed. Another on starved cores failed 21,294. Neither broke a promise.

A copy of a 419 MB repository was cut off by SIGKILL after 252 MB, and finished with 462 MB sent in all.
