# A prune does not free a full replica that has missed many references

State: open. No fix has been tried.

**Found by** the independent test of the core, on real processes.

**How it shows.** A node is behind, with 12 MiB free. A repository's branch of 100 MiB is deleted and pruned, and the repository gets 100,000 tags. After 30 s the node still has the pruned objects, and logs `repair keeps failing`, as the tags need 16 MB.
Nothing is lost and no answer is wrong: `remains` says `stale`. With bbd1f11f the node stays full too, and `remains` says `erasing`.

**Cause.** A prune keeps what the present references reach, so the replica must store those first.

**Not taken.** To drop all the objects and copy them again, as [after a purge](core11-many-references-keep-purged-disk-full.md). Here they include a sound copy of commits that are in use, and nothing shows beforehand that the new copy would fit.

**Cost.** That node stays stale until it is given room for the references.

**Test.** `TestAPruneReachesAFullReplicaThatMissedManyReferences`, which is expected to fail.
