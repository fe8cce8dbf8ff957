# A gateway kept an outdated list of older commits, and a valid push was refused on every try

State: fixed.

**Found by** the independent test of clients. After a forced push onto a long history, the advertisement went on naming commits that were forced off. Git left those out of its pack, and
with `hidden_from_fetch` the push failed. After a first long push the advertisement named none.

**Cause.** A move of over 16 commits leaves the list to a task, and the replica served the old one meanwhile. The task changes no position, and a gateway keeps a view for as long as its position stays.

**Fix.** A reading says when its ancestors lag, and the gateway then asks again at the same position, at most ten times a second. A replica serves a list that lags only if the
digest of the rewinds is what it was when the list was made. Dropping every such list would have left pushers without one all through a storm of landings.

**Cost.** While the list lags, up to ten of a repository's requests a second make one more read. Just after a long forced push the advertisement names no older commits.

**What remained** was [forcing off the same commits a second time](forge-k28-same-commits-forced-off-twice.md).

**Tests.** `TestAncestorsThatLagSaySoAndNameNothingThatWasForcedOff` and `TestAncestorsThatLagAreAskedForAgainAtTheSamePosition`.
