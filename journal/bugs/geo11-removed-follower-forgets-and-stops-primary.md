# A removed follower forgot that in a restart, and its promotion stopped the primary

State: fixed.

**Found by** the eleventh independent test of regions, in [the fix for an old primary that had removed its successor](geo10-old-primary-that-removed-successor-serves-on.md).
A removed follower was cut off, restarted and promoted. When the link returned, the live primary refused every client, and the `regions remove` that its status advised did nothing.

**Cause.** Only a gateway's memory had the primary's refusal. And nothing but stopping the removed region ended its claim.

**Fix.** A follower stores the refusal in its record, until its primary accepts it or the term ends. Removing a region again has the primary forget its addresses.

**Cost.** A restart no longer lets a removed follower be promoted. Two clusters that were split that way under an earlier release need one more `regions remove` at the former primary, which refuses clients from its upgrade until then.

**Tests.** `TestARemovedFollowerRemembersThatThroughARestart`, `TestRemovingARegionAgainChoosesAgainstItsPromotion`.
