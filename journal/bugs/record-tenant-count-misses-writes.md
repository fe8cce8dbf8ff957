# A tenant's count left out acknowledged writes

State: fixed.

Found by an outside tester, with the script `record-tenant-count-misses-writes`.

**How it showed.** After nodes were paused one at a time, one gateway let up to 147 repositories past the limit.

**Cause.** Each group was taken from its furthest member, though two members can each lack writes of the other's.

**Fix.** Members that differ are merged, repository by repository. See [the account](../tenants-ledger-and-rate.md).

**Cost.** Three more round trips in a count that finds no majority with the same writes. No write far from its limit waits for that.

**Test.** `TestAnyMajorityCountsEveryWriteThoughEachMemberHasMissedSome` in `internal/services/tenants`.
