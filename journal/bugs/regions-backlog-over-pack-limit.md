# A follower never caught up with a backlog over the limit of one pack

State: fixed.

**Found by** the independent test of regions. Three pushes, each within `max_pack_bytes`, crossed as one pack. The follower refused it, and fetched it again for ever.

**Cause.** A pusher's limit was applied to what the primary had already accepted.

**Fix.** Only the spool bounds a copy's pack. A delta also stops at a whole state after each 256 MiB of pushed packs, or `max_pack_bytes` if that is less.

**Cost.** None of its own.

**Tests.** `TestAFollowerAnswersAsItsPrimaryAfterAGap`.
