# Failed fsyncs, damaged packs and full disks

The three decisions here stand.

## A failed fsync

A replica was current with 8 MB of a pack that had never reached its disk. The copy's fsync had failed, the copy had resumed, and the next fsync had passed.
On ext4 over a loop device whose backing store was full, we wrote 3 MB, saw `fdatasync` fail, made room, and tried three things:

| Next step | The page cache has the data | The disk has it |
|---|---|---|
| `fdatasync` again | yes | **no** |
| Write the same bytes again, then `fdatasync` | yes | yes |
| Truncate, write again, then `fdatasync` | yes | yes |

We had feared that ext4 would leave the extent unwritten after the second, and it did not. So bytes of doubtful fate are thrown away or written again.
Dropping the page cache and reading back would work too, but it is only advice to the kernel, and would make a purge evict the whole log.
`disktest` models the failure, and showed the same fault in the log's replay, Pebble's manifest and `wal.Erase`.

## Damage in Git's files

One flipped bit in an index made `main` answer 404. Git's formats have no checksum that a lookup can afford.

- **Check each index when it is loaded.** That is 11 MB for Git's own history at the first push after every restart, and misses damage that comes later.
- **Store our own CRCs for each block.** That changes the format, and every lookup reads whole blocks.
- **Check the result.** Hash what is loaded, and confirm an absence only when a user is about to be told of it. We chose this.

A hash also catches what an index's checksum cannot: an entry's kind is outside its zlib checksum, and one bit turns a commit into a blob.
The cost falls on reads from a Git pack that miss the cache: on Git's own history and a busy machine, about 19 µs for a commit
where it was 14, and 155 µs for any object where it was 145. A push's own objects are absent from every index, so pushes confirm nothing.

## Free space

Writers asked a meter that was refreshed once a second, and most never told it what they wrote. Eight folds of 400 KB all passed a test for 1 MB of room.

- **Claim the whole size beforehand.** The size of a completed thin pack or of a scratch file is not known, and a claim counts twice as it is written, so a long repack would refuse pushes.
- **Keep a ballast file to delete.** It helps only when something else fills the disk, and costs every node its size.
- **Count each write as it is made,** against a floor for its kind. We chose this. Stock Git cannot be counted, so it is watched.

We first thought that a prune needed only room for what it keeps. On real disks it still failed, as Git must first be given a copy of the thin packs
with their garbage. A purge now packs in process when that copy does not fit.

Under 400 pushes a second to 200 repositories, three disks of 1 GB stopped at their reserve of 48 MB. Cleaning the log took them down to 20 MB
for some seconds at a time. Purging half of the repositories then left 100 MB or more free on each.

Reads still failed at the reserve, as stock Git needs a copy of the thin packs: 59 MB on a disk with 30 MB free. Making every such pack in process
would not serve archives or blame, and holds about 400 bytes for each object. So the copy goes to memory first, and the node packs by itself only if that fails too.
