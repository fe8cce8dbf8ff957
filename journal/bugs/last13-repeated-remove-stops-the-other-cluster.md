# A repeated `regions remove` stopped the other cluster, and took the lead with no reset

State: fixed. No release had it. Found by the independent test of the last fixes to regions.

**How it showed.** Two clusters had removed each other. Each repeated removal stopped the other one, without end. The region that it favoured took a later term with its old positions.

**Cause.** [The way out of a removed region's claim](geo11-removed-follower-forgets-and-stops-primary.md) raised the term, as only a promotion may.

**Fix.** It leaves the term alone, and forgets that region's addresses. The two are then separate clusters.

**Cost.** Nothing tells of the split after that. A client that goes from the removed cluster to the other sees lower positions and no `reset`, as between any two clusters, though its cursor gets 410.

**Test.** `TestRemovingARegionAgainChoosesAgainstItsPromotion`.
