# A prune does not free a full replica that has missed many references

State: fixed.

**Found by** the independent test of the core, on real processes.

**How it shows.** A node is behind, with 12 MiB free. A repository's branch of 100 MiB is deleted and pruned, and the repository gets 100,000 tags. After 30 s the node still has the pruned objects, and logs `repair keeps failing`, as the tags need 16 MB.
Nothing is lost and no answer is wrong: `remains` says `stale`. With bbd1f11f the node stays full too, and `remains` says `erasing`.

**Cause.** A prune keeps what the present references reach, so the replica must store those first.

**Fix.** When a snapshot with a later prune does not fit, its objects are already here. The replica repacks with the snapshot's references and later former values as roots, from memory.
The write that drops the old packs marks it diverged, as its own references may name what is gone. The next attempt has the room.
This destroys just what the prune would have a moment later, so no peer need be asked.

Two things stood in the way of that next attempt. A diverged replica sets a copy aside, which needs half of the reserve: it now does without if a prune would delete that copy anyway.
And rows of landings were copied before the objects, down to the last of the room. They now come after, and under the reserve only if all will fit.

**Not taken.** To drop all the objects and copy them again once two peers are verified, as [after a purge](core11-many-references-keep-purged-disk-full.md). It was not built.
It gives up a sound copy of commits that are in use, and nothing shows beforehand that the new copy would fit. It also costs two peers a full check each, and cannot run while one of three nodes is down.

**Cost.** One more repack, and one `replica has diverged`.

**Limit.** As for any prune, the objects that it keeps must fit, including those that the replica has missed.

**Tests.** `TestAPruneFreesAFullDiskThatHasMissedMoreReferencesThanFit` on real disks, `TestAPruneReachesAFullReplicaThatMissedManyReferences`, `TestAPruneAheadOfItsSnapshotDestroysOnlyWhatThatWould`.
