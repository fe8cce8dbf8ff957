# Once the keys are retired, a removed follower can be forced, and stops the primary

State: open. Found by the second independent test of the fixes to removals.

**How it showed.** A follower was removed, and the signing key retired. Either it was down meanwhile, or the primary then had a switch. Cut off and restarted, it took `promote --accept-loss`. When the link returned, the live primary refused every client. `bbd1f11f` allows that promotion too, and then has two primaries.

**Cause.** A primary that cannot verify a greeting does not say `removed`, and a new term drops the stored removal.

**Fix.** None was tried. That refusal could say `removed` too, as the secret names the caller. Repeating `regions remove` at the primary ends the outage.

**Cost.** None, as nothing was changed.

**Test.** `TestARemovedFollowerKnowsThatThoughTheKeysHaveBeenRetired` is expected to fail.
