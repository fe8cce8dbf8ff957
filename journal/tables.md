# Where a feature keeps its rows, and Git LFS as the first user

## The problem

Git LFS, and later renames and tenants, each need facts about a repository that are neither references nor settings. Every earlier fact of that kind (what was forced off a branch, what has landed)
got its own carrier for the store, snapshots, regions, the API and backups: 1,630 lines for two facts, and bugs wherever one met a fork, a purge or a switch.

## Options

The first two figures are from a design review of the earlier build, on a busy machine, with 200,000 rows.

| Option | Result |
|---|---|
| A reference for each row | A fork took 2,300 ms, as it copies each |
| One reference to a tree of rows | A fork took 12 to 73 ms, a read 1 ms, and a write 8 ms. **Taken** |
| A general table in Pebble | Not built. It needs a level, a backup layout and a carrier for regions, and forks row by row |

## Decisions

- **Hide tables at the gateway, and not with `hidden_from_fetch`.** That setting makes every push prove that it names no hidden object. So a table may hold only what any reader may know, and the replicas' votes are as before.
  The one new rule for replicas is that protections pass over tables, from level 13.
- **A repository that already uses the prefix keeps its references.** Hiding all of `refs/quorate/` would have made stored data vanish from clones without a word. Only `tables/` is hidden. The rest can be fetched and deleted, but not written.
- **A listing has a hole for the tables only if there are any.** The first version always left the span out. Reading the code of compressed listings showed that the chunk around a hole is compressed again for each request, which would have slowed every large repository.
- **Commits are chained.** A root commit for each write would let old rows be pruned, but Git leaves out only the trees of boundary commits. Each backup and each copy to a follower would then carry the whole table. The price is that a released lock stays in the table's history.
- **Four levels of 16 folders, and not two of 256.** By calculation a write then makes about 2 KB of trees, against 15 KB.
- **A gateway puts all waiting updates into one commit,** and gateways race by compare-and-swap. There is no owner of a table, so nothing has to fail over.
- **A restore to a point in time leaves tables alone.** Rewinding the rows would take away files that the undo of that restore needs.

## Git LFS

- **Uploads go through the gateway.** A signed URL would spare it the bytes, but nothing could then check the hash before the file counts.
- **They stream to the bucket.** The first version used the backups' `Put`, which spools a file before it sends it. Git LFS gives up after 30 s of silence, which a few gigabytes would pass. Now the reader withholds the last bytes until the hash matches, so a wrong file is never completed.
- **A lost race must not delete the winner's file.** The first version removed its file whenever a row existed. After a write that was reported as stale but had applied, that row would have been its own. It now compares the random suffix.
- **The store opens on first use.** Opening it at the start made a missing folder stop the gateway, and with it every push.
- **Erasing only reports.** Dropping the rows that no pointer names would race with a push whose files have arrived and whose commits have not. A test then showed that every backup failed once the operator had deleted a reported file, since its row was still there.
  So a lost file fails a backup or a restore only if a reference leads to it.

## Not built

- Nothing checks that all gateways and regions have the same store.

Deleting files, and importing them from a URL, came [later](deleting-lfs-files.md).

## Figures

These are single runs on a busy machine, with three nodes and two gateways on three cores and a folder as the store.

| Work | Time |
|---|---|
| Upload 1 GiB; download it | 2.7 s; 0.6 s. The gateway's peak memory was 77 MB |
| `git push` with 2,000 small files | 4.3 s, in about 550 writes of the table, which took 3.7 MiB before a repack |
| `git lfs fetch` of those | 1.1 s |
| `git lfs lock` | 38 ms |

The seven cases of Git LFS 3.8.1's `git-lfs-test-server-api` passed.

## What a tester found

A restore replaced the table of files with the backup's, so later uploads answered 404 although their commits stayed in history. A restore to a point in time kept the table, and brought no files.
Both now keep the present table and add the saved files to it. A restore over a deleted repository still takes the backup's table, as the present one cannot be read.
