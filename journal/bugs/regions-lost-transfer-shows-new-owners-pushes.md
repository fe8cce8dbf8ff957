# A lost transfer showed the new owner's pushes to the old owner

State: fixed.

Found by an outside tester, with the script `regions-lost-transfer-shows-new-owners-pushes`.

**How it showed.** After a forced promotion and a failback, a writer of the old owner's found the new owner's commit in the repository's events, and fetched it by id.

**Cause.** Only the unsent fork was closed. The repository kept the entries that never crossed, and their objects.

**Fix.** A copy whose lost pushes were made under another name is purged once the fork has them, and is copied again. That alone left the events, since the same generation keeps its feed. So only an admin of `*` reads entries that a region has given up.

**Cost.** That repository crosses the link again. In any repository that lost pushes, other readers get 410 for the region's earlier events.

**Test.** `TestALostTransferShowsTheOldOwnerNothingOfTheNew` in `test/regions`.
