# One stalled connection stopped a repository's copy for good

State: fixed.

**Found by** the independent test of regions. A proxy stopped passing one pack, and every read of that repository at the follower hung. A pack whose link broke also began again from nothing.

**Cause.** Only failed greetings ended a pack's request, and nothing could resume one.

**Fix.** After 30 s of silence, which doubles each time, or after a break, the follower asks again with the length and the hash of what it has. The primary makes the pack again, and sends the rest if the start is the same. The attempt ends once nothing has arrived for `limits.idle_time`.

**Not taken.** Slices of history would also outlast a restart, but need a walk to choose them, and leave a whole copy unfinished meanwhile.

**Cost.** A pack starts again if the follower's gateway restarts, or if the primary now packs it otherwise, as it may after a repack or from another replica.

**Tests.** `TestAPackGoesOnFromWhereItsLinkBrokeOrStalled`.
