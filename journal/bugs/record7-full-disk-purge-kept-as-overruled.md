# A purge on a full disk kept the repository, and reported lost pushes

State: fixed. Found by the independent test of the core.

**How it showed.** After any waiver under rule 20, a disk filled and missed over 32 MiB of a repository's entries. A purge then left all of the repository in `aside`, and `status` said that the cluster had gone on without a push.

**Cause.** A full disk skips entries to reach a purge. The first of them was the proof that the snapshot includes what the replica had.

**Fix.** The copier hands that entry to the store, though it is not stored.

**Cost.** None.

**Test.** `TestAPurgeLeavesAFullReplicaNeitherALongHistoryNorACopy`, with a small window. Without the fix it tries to make the copy.
