# A cursor of the cluster's feed can get 410 before it is older than history

State: open. One of its two causes is fixed.

**Found by** reading the earlier records of the feed. No event is skipped in silence: the reader lists everything again, as after any 410.

**Fixed.** A cursor of the first release may name only disks, so once all of those were gone it was taken for another cluster's. The map keeps every disk that the cluster
has had, and those now count too. The new disks have logged all that they copied, and if they have trimmed any of it the cursor still gets 410. `TestACursorOfVersion1OutlivesAllItsDisks` shows both.

**Open.** A disk that has no mark for a cursor cannot tell whether it never had one or has trimmed it, and decides by the time
at which the session began. If its clock or the session's was wrong by about `history`, it takes a young cursor for an old one.

**Considered, and not tried in code.** Without the comparison of times, a disk that has trimmed a mark would go on from what it still has, and skip
events with no sign. That is worse than the 410.

**Tried, and undone.** The disk asked the other replicas what the reader had had. That [skipped events in silence](expired-cursor-skips-silently.md).

**Considered, and not built.** The session could leave such a disk out until a majority of each of its groups, all with marks, had reached their logs' ends, and only then give it a mark.
That needs the groups which the disk has ever held, and a mistake there skips events in silence.
Asking a majority of every group would avoid that need, but a disk that began at its own trim point would still vouch for events that no page had delivered. A follower answers a 410 by comparing everything, so the bug costs it only that.

**Cost.** None while it is open.

**Test.** `TestAClockThatWasAheadExpiresNoYoungCursor`, which is expected to fail.
