# References in memory, or read from Pebble

## The problem

`6df6f7f` loaded all of a repository's references into a tree, so a miss in the cache cost as much as the repository was large, and a full cache fed on itself.
Narrow pushes among 120 repositories of 30,000 references were 8 times slower than among 12. Between two repositories of a million, a push took 890 ms.

## Options

| Option | For | Against |
|---|---|---|
| A larger cache | No new code | It only moves the cliff. A cache of 2 GB did not cure the steady state |
| A Pebble snapshot for each view | Simple reads | The database lags the log by up to 200 ms, so it still needs an overlay, and each push would make and close a snapshot |
| Read Pebble as it is, and correct the answer | A view stays a pointer | A write to a large set first reads the values that it replaces |

Only the third was built. A view of a large set has the changes that the database may lack, and a chain of the old values that later writes replaced.
Sets of up to 256 references stay in memory whole, so the common small repository reads no database, and can be read while the disk is stalled.

## Result

`scripts/targets BINARY wide`, on 16 of 32 quiet cores, one run: 1,817 pushes a second among 12 repositories and 1,852 among 120, with a p99 under 9 ms for both.

It is not free. `BenchmarkRead` takes 1 µs for a view and one of 30,000 references, and 31 ms to lay them all out for stock Git. From memory those took 0.2 µs and 2.4 ms,
though on a less busy machine. Clones do not pay for that, as they are given only the tags.

In the row `growth`, a push with its five reads took 10.5 ms of processor time at 1,000 references and 13.1 ms at 10,000.
That part of the run also wrote 4.6 bytes for a byte, against 2.6, so we suspect repacks left from the set-up.
With only those two fleets, at 400 pushes a second on a busy machine, the figures were 11.5 and 11.7 ms, and 1.6 and 1.7 bytes. Reading references was a tenth of a node's time there.
