# Backups in buckets, shared between forks, and continuous

A backup had to be a local folder, was as old as its last run, and held each fork whole. Together the three changes added about 3,100 lines of Go outside tests, and deleted about 800.

All figures are single runs on a shared machine with a load average above 50, against SeaweedFS 4.18 on loopback. The sizes are exact, and the times are upper bounds. Nothing was run against Amazon.

## One interface

`base/bucket` has a folder and an S3 client behind the same calls. The client is minio-go, which adds 4.7 MB to the binary. Amazon's SDK was not compared: one of its modules could not be fetched.

| What a folder gave | What a bucket has instead |
|---|---|
| `flock` | A file that is rewritten every 2.5 s with `If-Match`. Whoever sees it unchanged for 10 s takes it over, so no clocks are compared. A server that ignores conditions is refused |
| Fencing by renames | Each manifest is replaced only if it has the ETag that was read. Deletes cannot be conditional everywhere, so every bundle has a name of its own, and a late delete hits nothing new |
| Naming a file after writing it | A temporary file. Above 64 MiB it goes in parts, one at a time |
| Cheap listings | A claim lists its folder once, and manifests are read 16 at a time |
| A killed run's file is visible | Each run aborts unfinished uploads, and `erase` names them |
| A removed file is gone | After a prune, old versions of bundles are destroyed. Expiry leaves them, as they are the owner's defence against a mistake |

Amazon's guide was checked for conditional writes and delete markers. The 409 of two racing writes was seen only in another vendor's manual, and the consistency of listings is assumed.

Readers used to take a shared lock. That cannot work with read-only credentials, or beside a run that never ends, so they take none, and start again if their bundles were replaced.
A failed read used to count as damage. With a network in between, that would have saved a repository afresh at every hiccup, so only a missing or mismatched file counts.

| Input | Last release, folder | Folder | Bucket |
|---|---|---|---|
| 2,000 tiny repositories, first run | 6.3 s | 6.6 s | 7.9 s |
| The same, unchanged | 0.9 s | 0.8 s | 2.7 s |
| Their restore, after a minute of pushes | | | 23 s |
| 300 MiB with 20,000 references | 1.4 s and 2.9 s | 1.2 s | 10.6 s with `--full`; 16.9 s after a kill, with the wait for the lock |
| Its check; its restore | | 0.4 s | 0.9 s; 9.2 s |

## Forks

| Design | Verdict |
|---|---|
| A pool with only what forks reach, beside a whole parent | It never couples a parent's prune to its forks, but always costs two copies |
| Forks borrow the parent's bundles, which are then spared | A prune could not remove a secret, and removing a purged parent's folder would destroy its forks |
| Forks borrow, and a pool is made when the parent's bundles must go | Chosen. It is one copy until then, and two afterwards |

Only the last was built. The parent's tips are no use as `have` lines once it is ahead, so the fork is asked about the parent's commits in growing rounds.

| This project's history and 30 forks, each from another commit | Last release | Now |
|---|---|---|
| Size | 394,700 KB | 13,108 KB |
| First run | 1.8 s, 2.8 s | 0.6 s, 0.9 s |
| Restore, with the command's processor time | 21 s, 1.1 s | 24 s, 9 s. It was 49 s and 42 s while each fork unbundled the parent again |

Still open: a restore sends each fork whole, and history that a fork later takes from its parent is saved again until the fork's chain starts afresh.

## Following

Running the old save after each event would not have cost what the changes do. Four things grew with something else:

| Cost | Change |
|---|---|
| A whole copy after every 100 states, each kept for 30 days | The next chain keeps each bundle that outweighs all after it |
| Every reference in every bundle: 1.2 MB with 20,000 | Partial bundles: 105 bytes for one new reference |
| Listing the folder and reading every manifest | Only at a repository's first save in a process, after a failure, and once a day |
| Reading the last bundle whole, for its references | The header has a checksum of its own |

With 100 pushes a second over 2,000 repositories, 15 probes reached the bucket in 0.09 to 1.87 s, most of it the gap between two states. The process used 0.4 cores and 63 MB, and 0.001 cores when idle.
A probe took 10.5 s after a kill, and 3.1 s after the server had been stopped for 14 s. An ordinary run afterwards found nothing to save.

Still open: each save reads all of the repository's references from the cluster and from the backup. One process follows the whole feed.
A repository that changes without pause gathers over a million files in 30 days, and is not saved while the daily run lists and expires them. That was not measured.
