# A backup through a follower kept the primary's purged unsent fork as live

State: fixed. Found by the independent test of regions.

**How it showed.** An unsent fork was saved by a run at the primary, and then purged there. Runs through a follower exited 0, and a restore of everything brought the fork back.

**Cause.** A follower answers for such a name itself, with 404, so the run had no tombstone to mark the backup with.

**Fix.** It takes the tombstone from the primary's listing.

**Cost.** One more listing of that name.

**Test.** `TestNoBackupPassesOverAnUnsentFork`.
