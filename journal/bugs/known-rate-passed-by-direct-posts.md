# Direct posts got eight times a tenant's rate at each gateway

State: fixed.

Found by an outside tester, with the script `known-rate-passed-by-direct-posts`.

**How it showed.** 160 pushes a second were taken under a rate of 10.

**Cause.** Every POST was taken for the later part of a command, and had a larger bucket that gateways did not share.

**Fix.** A later request needs credit from a first one, or counts as a command. See [the account](../tenants-ledger-and-rate.md).

**Cost.** A lookup in a map for each request of a tenant with a rate, and up to 8 MB in a gateway.

**Test.** `TestEachCommandCountsOnceAgainstTheRate` in `test/tenants`, and `TestNoCommandIsFreeForSkippingItsFirstRequest` in `internal/gateway/tenancy`.
