# A forced promotion during a second copy left the repository purged in every region

State: fixed.

Found by a tester of the fix for lost transfers, with the script `regions-recopy-cut-by-promotion-purges-repository`. No release had it.

**How it showed.** An old primary returned with a lost push to a repository that its successor had renamed. It made an unsent fork, and purged its copy to copy it again.
The successor was lost just then, and the old primary was forced. The repository was "not found", its names were free, and `status` said `Healthy`.
The successor purged its own copy when it returned, so that only unsent forks had the references.

**Cause.** The copy was a tombstone for as long as the primary did not answer the next call. A promotion adopts a tombstone as a purge.

**Fix.** The purge is followed at once by the creation of an unfinished copy, with no call between them. A promotion leaves that blocked, as it does any half-done copy.

**Cost.** A fork that is copied again this way no longer starts from its parent's objects, so all of it crosses the link.
The two writes are two entries, so a gateway could still die between them. That has [its own fix](regions-recopy-dies-between-purge-and-create.md).

**Test.** `TestAPromotionThatCutsASecondCopyShortLeavesTheRepositoryBlocked` in `test/regions`.
