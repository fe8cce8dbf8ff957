# Once the keys are retired, a removed follower can be forced, and stops the primary

State: fixed. Found by the second independent test of the fixes to removals.

**How it showed.** A follower was removed, and the signing key retired. Either it was down meanwhile, or the primary then had a switch. Cut off and restarted, it took `promote --accept-loss`. When the link returned, the live primary refused every client. `bbd1f11f` allows that promotion too, and then has two primaries.

**Cause.** A primary that cannot verify a greeting does not say `removed`, and a new term drops the stored removal.

**Fix.** Every region says `removed` to the secret of a removed one, whatever its keys, and a stored removal outlasts new terms.
A follower that never hears of its removal can still be forced, but [no longer stops a primary that is serving](../terms-by-ancestry.md).

**Tests.** `TestARemovedFollowerKnowsThatThoughTheKeysHaveBeenRetired` and `TestARemovedRegionThatIsForcedStopsNoPrimaryThatIsServing`.
