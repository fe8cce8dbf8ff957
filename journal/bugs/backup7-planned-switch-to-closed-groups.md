# A planned switch went ahead to a follower whose groups were closed

State: fixed.

**Found by** the independent test of backups and regions. Two of the follower's three nodes had empty disks, or waited for the third. The switch succeeded, and then neither region served.

**Cause.** The follower counted only groups whose nodes did not answer.

**Fix.** It asks its nodes as `status` does, and refuses if any group takes no writes.

**Cost.** One survey before the primary stops.

**Tests.** `TestASwitchBeginsOnlyIfEveryGroupOfTheFollowerServes`.
