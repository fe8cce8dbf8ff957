# One node's fast clock, and a later refill, made a keyed write apply twice

State: fixed.

**Found by** the independent test of the core, which gave single processes their own wall clocks.

**How it showed.** One node's clock was 15 days ahead during its scrub, and was then corrected. Another node's disk was replaced, and refilled from the first.
A keyed request, sent again a minute after its first answer, applied again. The one replica that still had the key was marked as diverged.

**Causes.** Each replica trimmed by its own clock. And nothing mended a history that was too short, so a copy spread it. A full disk that skips to a purge is left with one too.

**Fix.** A node compares its clock with those of up to four others. Entries, the disk's change log and set-aside copies expire by the earlier of its own time and the median.
Changes and set-aside repositories are dated by the later. Until another node has answered, nothing expires. Staged packs and the log already went by the monotonic clock, and deleted repositories by a majority.

After each snapshot, the chore `history` asks the other replicas for the entries before its first, and takes those that chain up to it and are young enough. It then fetches what they forced away.

**Limits.** The chore follows the install, so a key can be missing for that long, or while the one replica that has it is down. The replica [abstains](short-history-forgets-keys.md) meanwhile.
A history that an earlier release trimmed early stays short on that replica, but its copies are completed. A whole disk is set aside before the node has heard anyone, and is dated by its own clock. It still goes only once a quorum has all that it held.
A cluster of one node has one clock.

**Cost.** One more call between nodes, `Earlier`, for each copied repository whose history does not begin at its first entry, and up to four calls every ten minutes for the time. A node whose clock is behind keeps history for longer.
On the way of a push, the change log's date takes a few comparisons more.

**Tests.** `TestNothingLeavesHistoryUntilTheClocksAgree`, `TestNoOneClockMovesANodesBoundsTheWrongWay`, `TestANodeThatHearsNoOtherClockKnowsOfNoTimeThatHasCome`,
`TestAHistoryThatASnapshotCutShortIsMadeWholeFromTheOneReplicaThatCan`.
