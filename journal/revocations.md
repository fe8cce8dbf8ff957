# Revocations that go away, and cost the same at any number

## The problem

A platform that revokes each job's token made every revocation slower: 14 ms at first, 642 ms after 100,000 and 16 s after 700,000. None was ever dropped, because no clock is trusted to say that a token has expired everywhere.

## Where the time went

Reading the path of one change found five walks of the whole table. They were removed together, and not timed one by one.

| Walk | Now |
|---|---|
| Each table decoded and sorted all its rows at any change, twice in a gateway | A change names its keys, and the table is a tree that shares the rest |
| The digest of the tables was summed at each exchange, on both sides | The view keeps it |
| A node whose digest differed sent every row, and a new row always makes it differ | Both send 1,024 sums, and then only the buckets that differ |
| At each announcement every gateway had control search all rows for the new ones | The gateway watches the rows and the announcements in one ordered stream |
| With a follower, SHA-256 of every row after any change | Only the changed rows |

Sending only the last few rows with the question was rejected: with two writers at once the digests differ again, and the whole table moves.

On a busy machine, with three nodes on three cores, the median of eleven revocations was 24 ms at first and 18 ms after 100,000 were loaded.
Sixteen at a time, the median of 96 was 112 ms at first, and 136 and 131 ms with 100,000. All succeeded, where one in eight used to get 504. Those 100,000 were gone 70 s after their tokens' expiry.

## Dropping them

Deleting a row does not work, as every process, backup and region gives it back, and control takes its absence for a loss of data. Dropping by each process's own clock makes the copies differ, and a clock that is set back then revives a token.

So a revocation is replaced by a stronger one. A token's id starts with its expiry, and a floor row revokes every id up to a time. Copies still merge by union, in any order, which a property test checks.
The clock only chooses when to raise the floor. If every clock is wrong, tokens that looked expired stay dead, and new ones get an id above the floor.

The id also ends in a hash of its maker's id. That lets a tenant revoke by id what it has made, with no table of issued tokens.

## What still stands in the way

- The planner's checkpoint still encodes every row, in the background.
- A gateway reads all rows once after each restart of its watch, and every ten minutes when it compares clocks.
- Revocations of tokens from before level 13 have no time, and stay.
