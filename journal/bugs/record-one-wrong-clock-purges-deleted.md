# One wrong clock ended the history of deletes and forced pushes

State: fixed.

A tester of the core found it, with `record-one-wrong-clock-purges-deleted.sh`. With one of three nodes down, a machine started with its date 20 days behind. Repositories that were deleted then were purged within hours, and forced pushes could no longer be undone.

History runs from the later of the gateway's time and the coordinator's. Both were on that machine, and the gateway's median was [a tie](record-one-wrong-clock-revokes-tokens.md).

A node already bounds the time by other machines' clocks. The coordinator now dates entries and deletes by the later bound. A keyed write keeps the coordinator's own time, because a key also ends by that.

**Cost.** In such a tie with a clock that is ahead, entries are dated ahead, and kept for longer.

`TestAnEntryAndADeleteAreDatedByTheLatestClock` shows it.
