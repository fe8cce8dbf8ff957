# A purge did not free a full disk if the name was created again first

State: fixed.

**Found by** the independent test of the core, on real processes, in three runs of three. 23265a47 has it too.

**How it showed.** A node is behind, with 12 MiB free, which is under its reserve. A repository of 100 MiB is purged and created again, and gets a history of 15 MiB. After 45 to 60 s the node is still full, keeps the purged pack, and logs `repair keeps failing ... the disk is full`.
Nothing is lost and no answer is wrong: `status` fails, and `remains` says `stale`. The disk is freed if the new history has another name, or if the node reaches the purge first.

**Cause.** The copier's `Snapshot` copies all the objects of the new storage id first. Those of the old one were dropped only by `Install`, which was never reached.

**Fix.** When such a copy does not fit, `DropPurged` drops the old objects, after the same checks and copies as `Install` makes. The same write marks the replica as diverged, so that it serves nothing from references that lack their objects. The next attempt has the room. Packs that were copied for a storage id which was never published go in the same way.
The case above now frees the disk, whether the node was stopped or only behind.

**Cost.** One failed copy, and one `replica has diverged` in the log and in the metrics.

**Tests.** `TestAPurgeFreesAFullReplicaThatFindsTheNameCreatedAgain`, which needs root for a small disk, and `TestRoomIsMadeOnlyOfWhatASnapshotShowsToBePurged`.
