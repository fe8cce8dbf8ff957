# A purge does not free a full disk if the name is created again first

State: open. No fix has been tried.

**Found by** the independent test of the core, on real processes, in three runs of three. 23265a47 has it too.

**How it shows.** A node is behind, with 12 MiB free, which is under its reserve. A repository of 100 MiB is purged and created again, and gets a history of 15 MiB. After 45 to 60 s the node is still full, keeps the purged pack, and logs `repair keeps failing ... the disk is full`.
Nothing is lost and no answer is wrong: `status` fails, and `remains` says `stale`. The disk is freed if the new history has another name, or if the node reaches the purge first.

**Cause.** By the code, the copier's `Snapshot` copies all the objects of the new storage id first. Those of the old one are dropped only by `Install`, which is never reached.

**A fix needs** to drop the purged storage id's objects before it copies the new one's.

**Test.** `TestAPurgeFreesAFullReplicaThatFindsTheNameCreatedAgain`, which is expected to fail. It needs root for a small disk, as a copy that brings a purge may use all but 32 MiB of any reserve. `TestAPurgeMakesRoomForTheNextRepositoryOfItsName` shows that the purge leaves room enough.
