# One old fork makes the other forks of a purged parent each keep a copy

State: open.

A tester of the core found it, with `record-old-fork-multiplies-purged-parent.sh`.

**How it shows.** A repository is forked once while it is small, grows by 5 MB, and is forked 20 more times. Then it is
purged, as it also is 14 days after a delete. Each node goes from 6 MB to 101 MB. The tenant is charged for 20 copies,
and one with a limit of 30 MiB can push nothing more. It takes no fault.

**Likely cause.** The first fork by name takes over, with only what it reaches. `usefulTo` accepts a donor that has any
one old commit, and `findDonor` takes the first. Each later fork packs the rest as a remainder, which `WantsRelink` does
not count, and no sibling may link to it. Preferring a sibling to the family's head might cure [the purge of a
fork](core-purged-middle-fork-multiplies-history.md), but not this, as the head is gone.

**Fix.** No fix has been tried.

**Test.** `TestTheForksOfAPurgedParentKeepOneCopy` (`internal/store`), in its case "beside a fork from when it was
small", counts three copies for three forks. It is expected to fail.
