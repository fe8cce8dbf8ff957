# Many references in one push

Stands: a push of many references conflicts only by its names, its references are set in one pass, and nobody waits for the database to take them.
Small pushes to its repository wait a fifth as long as they did. They still notice: for 0.1 to 0.2 s.

## The problem

One request created 100,000 tags, and another deleted them, beside 50 small pushes a second to other branches. A profile and the code showed four waits.

| Wait | Change |
|---|---|
| The push had the whole repository's turn while the replicas ran it | It has tickets only in the queues that other pushes need, and is put at the head of those that are made later. It always takes two rounds, as an unvoted entry would be in flight during its run |
| Each reference copied a leaf of 1 KB, and each deleted tag was a lookup in Pebble. That was 38% of the nodes' time | All changes, few or many, are merged into the leaves in order. One iterator reads the old tags |
| The log's committer waited for the database after any batch of over 4 MB, which held up every repository | It waits only if the earlier batches fill the log's share of memory |
| The repository's next push waited for the database too, so as to free memory | After a write of over 1 MB it waits only once the database has that write |

A lock on the names' common folder was the first idea. It is simpler, but branches named `refs/heads/b1` and so on would lock every branch.
A queue for each name would have held the coordinator's loop for tens of milliseconds, by estimate. Neither was built.

## What they gain together

Each cell is two runs on new clusters, on 16 quiet cores. The changes were not timed apart.

| ms | `c4598b86` | Now |
|---|---|---|
| Slowest small push beside the creation | 978; 637 | 97; 133 |
| Beside the deletion | 1,157; 1,171 | 223; 232 |
| The creation itself | 1,108; 698 | 564; 613 |
| The deletion itself | 845; 515 | 539; 629 |

On a busy machine whose host had taken back the free memory, one run still stalled for 1.2 s, against 3.1 s before. Much of that was the first touch of new pages.

## What went wrong

The limit for a large write was first 256 KB. After a push of 4,096 references, the next push's own reference could then leave memory with them, and a test of the store failed by chance.

## What is left

A repository has one entry in flight, so small pushes wait while the large entry is sent, recorded and published. `BenchmarkManyRefs` gives the store's part, at about 0.13 s an entry.
No step is over a fifth of that: the digest, two encodings of the entry, the new leaves, the old values, and the old tags each pass over all the updates.
The entry could leave out the updates for replicas that have voted, and the run could prepare the leaves. Together they might halve the wait, for a new message and a second way to publish.

The limit of 250,000 updates bounds the wait. At that limit, with landing on and a load of 140 on 32 cores, the slowest small push took 1.6 s beside the creation of branches, and 9.3 s beside their deletion. None failed.

The simulator has only a few references, so it never makes such a push. `TestTurnComesWhenNoEarlierPushConflicts` holds the order against a naive twin instead.
