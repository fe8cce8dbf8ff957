# Backups on Ceph, MinIO and disks that ignore case

Backups had been tried on SeaweedFS and ext4 only. Reports about other programs suggested four faults, and each showed: on Ceph 16.2.15, MinIO of January 2025 and exFAT. Nothing was run against Amazon.

## If-Match on Ceph

Ceph compares the header with an ETag that has no quotes, so every conditional replacement failed. The check of a server passed, as it tried only writes that must fail.

| Option | Verdict |
|---|---|
| Always leave out the quotes | It is against HTTP, and a server may ignore a condition that it cannot parse |
| Repeat each refused write without them | The same risk, and then on every lost race |
| Find out once, on a file of the run's own | Chosen. Both a write that must succeed and one that must fail are tried in the form that is then used |

The trial is not made on the lock: a server that failed it would leave the lock taken, and the next run would blame another.
minio-go always adds the quotes, and the header is signed, so a transport cannot remove them. The value is changed through the slice that `PutObjectOptions.Header` shares. A test with Ceph's quirk guards that.

In a versioned bucket, that Ceph overwrites a file in spite of `If-None-Match: *`. Two runs could then both take a new lock, so a run refuses such a bucket.

## Unfinished uploads on MinIO

MinIO answers a listing by prefix with nothing. The obvious fix, to list with no prefix, is not enough: its source shows that this answer comes from one process's memory. After a restart, or at another node, `erase` would be wrong again.
Only a whole key is looked up on disk. So each upload in parts first writes a note with its key. The listing with no prefix stays, for what 0.7.0 left.

## The lock's versions

| Option | Verdict |
|---|---|
| Renew less often | It slows every takeover, and 0.7.0 would take the lock over after ten seconds all the same |
| List old versions now and then, and destroy them | Not built. A listing that races a renewal might call the newest one old |
| Destroy the version that our own conditional write has just replaced | Chosen. It can never be the current one |

The checkpoint of `--follow` had the same fault, with up to 28,800 versions a day. A bucket that forbids such deletes still gathers them.

## Case

| Option | Verdict |
|---|---|
| Refuse such a disk | It would break backups there that work, as when all names are in lower case |
| Escape capitals in every path, as Go's module cache does | It needs a second layout, and mends no existing backup |
| A file that maps names to folders | One more file to lose, which the manifests make needless |
| A folder is whose its manifests say, and a twin gets a hash | Chosen. On exFAT, one run mended a backup on which 0.7.0 failed for 10 of 16 names |

The cost is that each command first reads every manifest, on such disks only. A pool has no manifest, so it goes by the forks that name its bundle. If those are lost too and two families could own it, the command stops and says so.
