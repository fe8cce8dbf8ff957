# A date in the future that an earlier release stored still stops a branch's landings

State: fixed.

**Found by** the work on [the same bug in new data](forge-future-dates-stop-all-landings.md).

**How it shows.** On a branch from which a release before level 9 forced more commits from the future than it named, every landing is too old to tell until their date. Plain pushes work.

**Why no rule can end it.** The record has neither the names of those commits nor the time of the push. No rule can both keep them off and let others land.
Take any commit dated before the stored date. Had it lain among the unnamed ones, the record would differ only in the first bytes of the ids above it, from which nothing can be read.
The commits themselves may be pruned, and replicas differ in which unreachable ones they hold.

A second look found no way round that:
- The push came before level 9 was finalized. But a commit dated since then is just what a fast clock made before it, so that time cannot replace the stored date.
- A commit is safe if it builds on one that the branch provably never had. Only a commit that the server made since is such a proof, and no landing has made one.
  A plain push is none, as it may put back what was forced off.
- That a push is the first to bring a commit proves nothing after a prune or a refill.

**Fix.** An admin ends it, with `quorate repo resume-landings`, which the refusal names. One entry lowers each such date to the later of the gateway's and the coordinator's clock.
Clearing the whole record was the first plan. That would also let the named commits land, and all the unnamed ones from the past, so the entry keeps both refused.

Doing it unasked at the upgrade was rejected: an unnamed commit from a clock that was ahead would land as soon as somebody pushed it.

**Cost.** After the command, an unnamed commit that is dated in the future can land. A restore of an older backup brings the date back.

**Tests.** `TestAStoredDateInTheFutureStopsLandingsOnlyUntilAnAdminResumesThem`, and `TestAnAdminResumesLandingsThatAReleaseStopped` on data that `5331d214` wrote.
