# Listings and some tokens were not held to the rate

State: fixed.

Found by an outside tester, with the script `tenants-listings-pass-rate`.

**How it showed.** All of 100 listings were served at a rate of 2.

**Cause.** A call that names no repository counted only if it was no GET, and for the token's first glob.

**Fix.** Every such call counts, for each tenant that the token runs and for the one that it lists.

**Cost.** A tenant's listings can now get 429.

**Test.** `TestEachCommandCountsOnceAgainstTheRate` in `test/tenants`.
