# A large fetch had deltas before their bases, and Git 2.39 refused it

State: fixed.

**Found by** the independent test of clients. A reader who held a version of a file without the server knowing got `REF_DELTA at offset N already resolved` on every try.

**Cause.** The writer of large packs copied entries in their stored order, and named a later base by its id. The format allows that, but stock Git never sends it. A thin push has its bases at the end of its pack, and single objects came in the order of the walk.

**Fix.** The writer puts out a delta's chain of bases first, out of turn. It keeps or makes a delta only to what it has written, or to what the reader has and the pack lacks. `gittest.Repo.Receive` and `Fetching` require that order, and that a reader who asked for `ofs-delta` gets no other kind within the pack.

An export still copies stored packs as they are. They have their indexes, and are in the form in which Git itself stores a thin pack.

**Cost.** One more lookup for each single object, and a read of its own for each base that is out of turn.

**Tests.** `TestABaseComesBeforeItsDeltasHoweverTheyAreStored` and `TestAFetchMayBringABaseThatTheReaderHasAlready`.
