# A cursor of the cluster's feed can get 410 before it is older than history

State: open.

**Found by** reading the earlier records of the feed. No event is skipped in silence: the reader lists everything again, as after any 410.

**Cause.** There are two. A disk that has no mark for a cursor cannot tell whether it never had one or has trimmed it, and decides by the time
at which the session began. If its clock or the session's was wrong by about `history`, it takes a young cursor for an old one. And a
cursor of the first release may name only disks, so once all of those are gone nothing shows that it is of this cluster.

**Considered, and not tried in code.** Without the comparison of times, a disk that has trimmed a mark would go on from what it still has, and skip
events with no sign. Accepting the old cursor would accept one of any other cluster too, with the same result. Both are worse than the 410.

**Tests.** `TestAClockThatWasAheadExpiresNoYoungCursor` and `TestACursorOfVersion1OutlivesAllItsDisks`, which are expected to fail.
