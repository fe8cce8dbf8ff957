# Where recent objects live

## The problem

A replica must make 20,000 small packs a second durable, 8 KB each on average, in about 100 µs of CPU
each. Three replicas on one machine share a disk. The packs cannot be files: most repositories are tiny,
and a file costs an fsync of its own. A purge must also be able to destroy one repository's bytes.

## Options

The starting design kept them in Pebble, as separated values. The other is a log of our own.
`experiments/recent-objects/main.go` writes the same keys and packs each way, with no Git work:
120,000 pushes at 15,000 a second, Zipf over 100,000 repositories, 6 cores of a machine at a load of 20 to 40.
Two runs each, alternately. The CPU figures include the generator, and the waits are only hints.

| Way | CPU a push | Written a push | Peak memory | p50 | p99 |
|---|---|---|---|---|---|
| Pebble, packs keyed by repository | 208, 203 µs | 21 KB | 328, 298 MB | 0.9, 0.9 ms | 15.1, 5.6 ms |
| Pebble, packs keyed by arrival | 203, 182 µs | 21 KB | 395, 331 MB | 1.0, 1.2 ms | 10.8, 6.1 ms |
| The log, which is also Pebble's WAL | 96, 104 µs | 11 KB | 122, 129 MB | 2.1, 2.2 ms | 12.3, 9.5 ms |

Neither side reclaims space in these runs, and Pebble's blob rewriting is off.

A third way, a log for packs beside Pebble's own WAL, was not built. It needs two fsyncs in a row: with both
at once, a crash could keep a recorded entry and lose its pack, and that cannot be told from damage.

## Choice

The log. It halves CPU and disk traffic, which are what limit throughput. Owning the WAL also removes
four of Pebble's hazards: a batch is applied only after its fsync, so nothing unsynced is readable; a failed
fsync is an error rather than a fatal one; a full disk blocks no publication; and a purge can overwrite
bytes in place, where Pebble offers no way to force one blob file or a recycled WAL to be rewritten.
The price is about 770 lines in `internal/store/wal`, and cleaning segments ourselves.

## What was guessed wrong

The log was expected to be no slower for one push. Its median wait is about twice Pebble's. Part of that is
appending: Pebble reuses WAL files, and an fsync that changes no metadata is cheaper. From `sync.go`, medians of two runs:

| Write and fdatasync | Appended | After fallocate | Over older bytes |
|---|---|---|---|
| 10 KB | 400, 326 µs | 376, 271 µs | 238, 128 µs |
| 150 KB | 506, 463 µs | 478, 446 µs | 268, 240 µs |

So `fallocate` gains little, and reusing cleaned segments would gain about 0.2 ms a sync. That is not done, as a
reused file holds other repositories' old bytes, which a purge would have to find. The committer also applies each
group before it starts the next; that share was not measured.

## What followed

- **No key an object.** An entry's objects are one list, and a repository's lists are loaded with it. That
  keeps a push at seven small writes to Pebble. Folding at 2,048 objects bounds the load.
- **References in memory.** They are a copy-on-write tree rather than a Pebble snapshot, so a view
  is a pointer. A cold repository pays for reading all its references, as its advertisement does anyway: 0.3 s at 500,000.
- **Merges use stock Git.** Merging in process inflates every entry to find its end; `pack-objects --window=0` copies them.
- **Merges go on during a repack.** With one lock for both, a hot repository's packs would pile up for as long as the repack ran.
- **Bitmaps matter.** On Git's own repository (406,000 objects, 318 MB), packing a clone took 6.5 s before the repack and 1.2 s after. The repack took 14 s.
