# A follower that nobody had removed could never be promoted

State: fixed. No release had it. Found by the independent test of the last fixes to regions.

**How it showed.** A primary that lacked a follower's row, as after a snapshot, answered one greeting and was lost. The follower had stored that as its removal.

**Cause.** One refusal served for a removed caller and an unknown one, and [a fix](geo11-removed-follower-forgets-and-stops-primary.md) made it last through a restart.

**Fix.** The refusal says whether the caller was removed, and only that is stored.

**Cost.** Under a primary on an earlier release, a removed follower still forgets that in a restart.

**Test.** `TestAFollowerThatItsPrimaryDoesNotKnowCanStillBeForced`.
