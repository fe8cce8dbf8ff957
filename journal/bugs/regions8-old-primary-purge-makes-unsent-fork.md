# A switch between earlier releases can leave a purged repository in an unsent fork

State: fixed. 0.8.0 works with no region that lacks marks.

**Found by** the eighth independent test of regions. An upgraded follower missed a push and a planned switch between two regions on 23265a47. The name was then purged and created again.
The follower kept the purged contents in an unsent fork, which no purge or erasure of the parent reaches.

**Cause.** A purge spares the fork only while the name is a tombstone of that generation. After that only a mark does, and such a successor has none.

**Why no follower could fix it.** Take one successor that copies the repository, purges it and creates the name again. Take another whose predecessor was put back to before the repository, created the name anew and passed the follower's position. That successor does the same with the other repository.
In the first the fork is needless, and in the second it is the only copy. Every call between regions gets the same answers from both, apart from hashes:

- The state keeps the position, id and digest that crossed, but not their generation.
- `changes` looks up only that one id, and its updates begin at the present repository's creation.
- `entries` and `keys` give only writes with a key or an owed call, and a purge ends a key.

The purged generation shows only in the successor's feed for clients, which a follower would have to read whole, with a token. So in doubt the data is kept, and `regions unsent` lists it.

**Copies that an earlier release made.** Every state that such a copy has reached since gets a mark, and so does the one at which it is adopted.
Marks are missing only for states that the earlier release passed over. To be at one of those, a follower must have been behind since before that region was upgraded to 0.7.0.
The upgrade to 0.8.0 therefore begins once every follower has caught up. One that has not falls under the rule for any state that the primary cannot look up: it keeps the fork.

**Test.** `TestSwitchesHideNoPushThatASnapshotLacks`, for the name `anew`.
