# Missed tags take the room that a prune needs

State: open.

An outside tester found it, with `disks-missed-tags-take-room-of-prune.sh`.

**How it shows.** A full node has just enough room for a prune. It misses 80,000 tags and the prune. It stores the tags
first, and the prune then fails again and again. With 140,000 tags, which do not fit, it prunes first and frees the
junk.

**Likely cause.** `Store.Install` lets a snapshot's references use the reserve, and prunes ahead of them only if even
that is too little. So references that just fit use up the room of the prune that they bring.

**Fix.** No fix has been tried.

**Test.** `TestMissedTagsLeaveTheRoomForThePruneThatComesWithThem` (`internal/store`) prunes with no tags and with too
many. With tags that just fit, it is expected to fail.
