# Folding into thin packs, or into whole ones

## The problem

Small pushes gather in the log, and a fold moves them into a file. In `6df6f7f` a fold wrote a pack that Git can read. Such a pack
must hold the base of each of its deltas, so the fold rebuilt and deflated every object whose base was older. Under steady load that took up to
21% of a node's processor time. Each fold also added a pack, and merges copied those again: a replica wrote about 5.5 bytes for a byte pushed.

## Options

- **Whole folds,** as above. The code is in `experiments/whole-folds`.
- **Thin folds.** Append the streams as they are to one growing file, with an index after each fold. Merge only the indexes. Make a Git pack when Git needs one.

`experiments/whole-folds/replay_test.go` pushes the last 2,000 first-parent commits of Flask one by one, 6.3 MB in all. These are two runs of each
side, at the same time, on a busy machine. Neither side merges packs here, which favours whole folds.

| A fold after every | Whole: processor time | Whole: stored | Thin: processor time | Thin: stored |
|---|---|---|---|---|
| 10 pushes | 1.22, 1.22 s | 30.1 MB | 0.19, 0.18 s | 13.6 MB |
| 100 pushes | 0.37, 0.38 s | 14.5 MB | 0.08, 0.09 s | 11.7 MB |

## Choice

Thin folds. Most repositories of a fleet get only a few pushes between two folds, and there they cost a sixth of the time and under half the space.

## What it costs

- The format is ours, so the data folder's version rose to 2, and an operator needs `export` to get at a repository.
- The first clone after many small pushes waits while a thin pack of up to 256 MB is completed.
- The work is put off, and not saved, for a repository that stays busy: a full thin pack is completed, which writes those bytes a third time.
- A lookup in a thin pack is a system call, about 3% of a node's processor time under steady load.

We expected a thin pack to be little larger than what was pushed. It is about twice that. Index records take 62 bytes an object, and are written again when
indexes merge. We did not measure how much of the rest is the whole copies that end long chains of deltas.
