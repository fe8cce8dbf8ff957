# A coordinator's fast clock kept a deleted repository too long

State: fixed. Found by reading, and shown on real processes whose clocks were moved.

**How it showed.** A delete takes the later of the gateway's time and the coordinator's. So its contents outstayed `history` by as much as that clock was ahead. `repo purge` still ended them.

**Cause.** The later time was chosen so that one slow clock destroys nothing. Nothing corrected a date in the future.

**Fix.** A replica that finds a tombstone dated after all the clocks that it knows notes the present, durably, and counts `history` from then. It notes no time before the earlier of the delete's two, and nothing if it lacks that entry. It still takes a majority's votes. A vote now names the tombstone's generation, so it cannot count for a later delete.
No rule changes. An earlier release ignores the note, and waits as it did. With a coordinator 100 days fast, the repository was still there just before 14 days had passed, and gone four hours later. bbd1f11f kept it.

**Not taken.** To have a majority date the tombstone anew by their clocks alone. If those went back for an hour, every deleted repository would end as soon as they were put right.

**Cost.** One read of the database for each waiting tombstone, each hour. The API still shows the date in the future. A replica that is copied later counts from its own first look.

**Tests.** `TestOneWrongClockNeitherKeepsADeletedRepositoryNorEndsItEarly` and `TestALaterDeleteGetsItsWholeTime`. They replace a test of the rules alone, which expected these to accept an earlier date.
