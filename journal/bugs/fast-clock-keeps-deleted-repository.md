# A coordinator's fast clock keeps a deleted repository too long

State: open. Found by reading, and shown on the replicas' rules. It was not run on real processes.

**How it shows.** A delete takes the later of the gateway's time and the coordinator's. So its contents outstay `history` by as much as that clock was ahead. `repo purge` still ends them.

**Cause.** The later time was chosen so that one slow clock destroys nothing. Nothing corrects a date in the future.

**A possible fix,** not tried: a majority of replicas could date such a tombstone anew, as a majority expires one. That needs a new level.

**Test.** `TestACoordinatorsFastClockKeepsNoDeletedRepository` is expected to fail.
