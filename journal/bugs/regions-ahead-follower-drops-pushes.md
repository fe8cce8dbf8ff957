# A follower that was a term ahead of its new primary threw pushes away

State: fixed.

**Found by** the independent test of regions. Of three regions, the one that was promoted had missed the last primary's whole term. The third had the only copy of that term's pushes, and overwrote them with no unsent fork.

**Cause.** A copy was kept only if it could be shown to be ahead, by positions of one term. Any primary that could not be compared counted as not behind.

**Fix.** The burden is reversed. A copy records its past: the last position that it includes of each timeline, with the region's name for timeline zero. References are overwritten only if the primary's past includes theirs, if the primary found the very entry, or if their digest is one that crossed.
A copy that an earlier release made has no past until it next changes. It goes by its term, and is kept in doubt.

**Not taken.** A list of terms was considered first. Copies that do not change are not stamped with later terms, and a reopening divides a term, so timelines were taken.

**Cost.** Up to 16 ancestors of about 22 bytes, twice in each entry of a copy. A follower that misses more resets than that keeps pushes that did cross.

**Tests.** `TestOnlyProofSparesAnUnsentFork`, `TestAFollowerKeepsWhatItsNewPrimaryHasMissedATermOf`.
