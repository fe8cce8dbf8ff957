# A purge that never crossed made sound replicas look damaged

State: fixed.

**Found by** the fifth independent test of regions. After a forced switch the former primary copied the repository again, and `verify` found a gap in every replica's history. A follower that had copied the purge did the same.

**Cause.** The store looked for a purge in the history only if the state showed a prune or a second generation. A copy comes back in its old generation.

**Fix.** It also looks in any repository that has an origin. Replicas that were already in that state pass at once.

**Cost.** A check or a repack of such a repository reads its entries once more.

**Tests.** `TestEachRegionListsJustThePushesThatASwitchLost`.
