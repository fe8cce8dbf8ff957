# A cursor of the cluster's feed got 410 before it was older than history

State: fixed.

**Found by** reading the earlier records of the feed. No event was skipped in silence.

**First cause.** A cursor of the first release may name only disks, so once all of those were gone it was taken for another cluster's. The map keeps every disk that the cluster
has had, and those now count too. The new disks have logged all that they copied, and if they have trimmed any of it the cursor still gets 410.

**Second cause.** A disk that has no mark for a cursor cannot tell whether it never had one or has trimmed it, and decided by the time
at which the session began. If its clock or the session's was wrong by about `history`, that one disk ended a young cursor.

**Fix.** Such a disk is left out of the session. It gets a mark once a majority of every group has delivered all that it had logged or recorded when the doubt arose.
The cursor gets 410 only if the disks that are not in doubt are no majority of some group.

**Tried, and undone.** The disk asked the other replicas what the reader had had. That [skipped events in silence](expired-cursor-skips-silently.md).

**Wrong guess.** That the session would need the groups which the disk has ever held. A majority of every group covers those. But it must wait for recorded entries too, as the disk may have been the only one to publish one.

**Cost.** While a disk is left out, the session asks every node for its log's end once a second, and pages are `incomplete` if another member of one of its groups is down.

**Tests.** `TestACursorOfVersion1OutlivesAllItsDisks`, `TestAClockThatWasAheadExpiresNoYoungCursor`, `TestADiskInDoubtHidesNoEventThatItHasTrimmed`, `TestACursorWhoseMarksAreTrimmedHasExpired`.
