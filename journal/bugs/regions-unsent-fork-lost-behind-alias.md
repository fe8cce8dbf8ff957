# The rescue of one unsent fork fetched and purged another

State: fixed.

Found by an outside tester, with the script `regions-unsent-fork-lost-behind-alias`.

**How it showed.** A repository was renamed to a name whose creation had been lost. `team/app~unsent@2` then led to `team/old~unsent@2`.

**Cause.** The look-up followed the alias under the repository's name, and put the suffix on its target.

**Fix.** An unsent fork is always the row at its very address. And no fork takes the name of one that was purged, so a purge that is repeated destroys nothing.

**Cost.** A fork no longer answers under its repository's later name, which the list never gave.

**Test.** `TestTheRescueOfAnUnsentForkGetsAllOfThatVeryFork` in `test/regions`.
