# No command could correct a follower's address of its primary

State: fixed.

**Found by** the independent test of regions. After the primary moved, the follower refused everything for good.

**Cause.** The table of members crossed only when the follower called the address in that table.

**Fix.** A follower takes the primary's address from the primary's own greetings. Nobody greets a follower of a prefix, so a follower that is cut off answers `regions address` for its primary itself. That succeeds only if the primary is reached there, and gives the same URLs.

**Cost.** None.

**Test.** `TestFollowersFindAPrimaryThatHasMovedAndOutliveAnotherAtTheirURL`.
