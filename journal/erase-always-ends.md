This decision stands until the maintenance scheduler is replaced, which must keep its rules.

# An erase always ends

## The problem

One loop repacked every purged repository in turn, and then erased the log. Three things stopped it:

- A Git that never ended, as `commit-graph write` did on twelve trees that each name the next ten times.
- A pusher who lands on top of its own commits. Each landing relies on the unreachable originals of the earlier ones, so every prune was dropped.
- A parent's forks. With 2,000 of them on one node, the erase of an unrelated repository of 3 MB took 91 s.

## Options

| Option | Why not, or why |
|---|---|
| Rely on the limits of Git's children | They are at least five minutes, and a repack that passes them fails for good |
| A goroutine for each purge | Nothing bounds the processes, and the forks of a purged parent would each pack the whole history |
| **A queue in which families take turns, with up to three long runs beside the workers** | Chosen. The unrelated erase took 9 s |
| Refuse pushes that rely on what a prune drops | Replicas prune at different times, so they cannot vote on that |
| Always keep what pushes rely on | One push that races with the prune, with the secret as a delta's base, would keep the secret |
| **Keep it from the second attempt on** | Chosen. The last objects are added while the repository's writes wait, so that attempt cannot lose |
| **Pack in process if Git fails or is late, and for small forks** | Chosen. The walk reads each tree once, so it ends. The parent of 2,000 forks was erased in 17 s in place of 38 s |

The figures are from one run of each build, on one node of a busy machine.
