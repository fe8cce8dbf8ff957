# A purge did not free a full disk if the name's next repository had many references

State: fixed. No release had it.

**Found by** the independent test of the core, on real processes, in two runs of two.

**How it showed.** A node is behind, with 12 MiB free. A repository of 100 MiB is purged, and created again with 1 KiB of objects and 100,000 tags. After 60 s the node still kept the purged pack, and logged `repair keeps failing`.

**Cause.** Two fixes met. `Install` had begun to [refuse references that do not fit](install-ignores-size-of-references.md), and only a failed copy of objects [made room](core8-purge-then-recreate-keeps-disk-full.md).

**Fix.** An `Install` that lacks room drops the purged objects too. That case now frees the disk in 2 s.

**Limit.** With a prune in place of the purge, [that node stayed full](many-references-keep-pruned-disk-full.md).

**Cost.** As for the copy: one failed attempt, and one `replica has diverged`.

**Test.** `TestRoomIsMadeForReferencesThatDoNotFitBesideAPurgedRepository`.
