# Knowing which processes run

`up` must restart only what is not running, and `down` must signal only its own processes. A paused
process is running; a zombie, or a stranger with a recycled pid, is not.

| Option | Why not, or why |
|---|---|
| The pid in `cluster.json`, and `kill(pid, 0)` | Takes a zombie and a stranger for ours |
| The pid and its start time from `/proc` | Linux only, and knows nothing of a process started by hand |
| Asking the process over its port | Takes a paused one for dead, and starts a second |
| `flock` on a file that the child inherits | Does not say who holds it |
| **A POSIX record lock that the process takes** | The kernel names the holder and drops the lock as it ends. It also stops a second copy on real machines |

These were reasoned about; only the last was built. Its one gap: a killed process keeps the lock while its
memory is freed, so `kill -9` followed at once by `up` would start nothing. On Linux `up` sees the pending
SIGKILL and waits.

## What made `up` and `down` slow

Wall times of the default cluster, on a 32-core machine that was busy with other work.

| Command | Before | After | Cause |
|---|---|---|---|
| First `up` | 4.1 to 4.8 s | 1.6 to 2.8 s | A node's first comparison went to a peer that was still starting, and status waited behind it |
| `up` after killing a node | 3.4 to 3.5 s | 0.7 s | The node served after 0.2 s, but the status asked before that waited 3 s for it. `up` now gives up on a question after 300 ms, and half as long again each time |
| `down` | 0.4 to 6.4 s | 0.8 s | One control took seconds to stop when all stopped together, presumably handing over etcd's leadership. Controls are killed after 500 ms |

## The collector

With `bench fleet --repos 200 --rate 500 --duration 5s` and the servers on six cores, the ballast in
`internal/process` cut collections from 118 to 24, and raised the eight processes' resident memory from
943 MB to 1,335 MB. Its effect on CPU time, and that of `GOMAXPROCS` 3 against 6, was lost in the noise:
one setting ranged from 16 to 32 s. [speed.md](speed.md) has what came of both.
