# Tenants' writes failed while the groups were doubled

State: fixed.

Found by an outside tester, with the script `record-doubling-refuses-tenants`.

**How it showed.** 7 to 16 of 200 creates got `no quorum`.

**Cause.** The nodes restart in a doubling, and a count did not wait for them.

**Fix.** It waits as listings do.

**Cost.** None.

**Test.** `TestACountWaitsWhileTheGroupsAreDoubled` in `internal/gateway/tenancy`.
