# After a primary was put back, a retry was told of a write that was not there

State: fixed. For a former primary's own writes, from level 12.

**Found by** reading, and then seen on real processes.

**How it showed.** A follower was ahead of a primary that had been put back and had used some positions again. After a switch to it, a retry of a lost write got 200 and changed nothing.
A retry of the write that had taken its position ran again. `regions unsent` left that lost push out. A former primary that was put back did the same after a failback, whether it was ahead or not.

**Cause.** Keys go by positions. A follower dropped its own only if the primary had another entry at its very last position, and never dropped those of its own time as the primary.

**Fix.** A region keeps its keys and events only if the primary finds its very state. Otherwise none of its earlier entries counts, and it fetches the primary's again.
For the list, it asks the primary about each state that only its position vouches for.

**Cost.** A repository that has lost pushes is asked for two or three times, and its keys of the last day cross again.

**Tests.** `TestAFollowerAheadOfASnapshotEndsWithThePrimarysKeys`, `TestAFormerPrimaryThatIsPutBackEndsWithItsSuccessorsKeys`.
