# A large repository is pruned on many cores

**The problem.** A prune of the monorepo (5.6 million objects) is too large for stock Git. The node's own walk took 299 s on one core, and the new pack had no commit-graph.
For minutes afterwards a path's log took 32 s in place of 0.2.

**The walk is sequential, but its cost is not.** A walk must take a commit after its parents. Nearly all its time goes to reading trees, to find what each commit adds, and that follows from the commit alone.
It is just what a reachability index holds. A prune may not believe the stored one, so it makes one afresh in memory, in runs of 4,096 commits on as many jobs as the scheduler allows, and walks that.
The same code now writes the stored index after an import, and serves `verify`.

The job had reserved the memory that Git would have needed, which was more than its whole class has. So no helper could have started. It now reserves what the node needs.

| On the monorepo | Processor seconds | Of those on one core | Clock, on eight cores that other work shared |
|---|---|---|---|
| The walk of a prune | 243; 167 | About 8 | 60 s |
| The hashing of a refill | 66; 42 | 5 | 19 s |

These time the two steps alone, on the monorepo's pack, and not a whole prune or refill. The first run had a profile, and its machine was too busy for the clock to mean anything.
The default budget has memory for about eight jobs at once.
The refill had that parallelism already. Its 37 s were measured on two threads.

**The commit-graph** cannot be kept, as it may name destroyed commits. But Git copies the filters of changed paths from an older graph, and those are nearly all of the cost.
So the prune has Git write the new graph while the old one is still there. If Git fails or wrote nothing, the pack has none, and the usual task writes one later.

**What is left.** Half of the walk goes to following chains of deltas that have left a reader's cache of 32 MB. Going down the pack's forest of deltas, as the hashing does, would read each entry once.
