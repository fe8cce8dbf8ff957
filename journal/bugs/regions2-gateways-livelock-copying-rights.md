# A follower's gateways never finished copying many rights

State: fixed.

**Found by** the second independent test of regions. With 20,000 revocations and three gateways, a new follower served nothing, and its control grew by megabytes a second.

**Cause.** Each gateway wrote all rows in batches. After a conflict it began again, and gave a new version even to rows that were right, which failed the others' batches.

**Fix.** That of [a follower without control](regions-control-outage-stops-reads.md). A borrowed row is dropped once anybody has written its key, so each retry has fewer rows, and no read waits for them. The same case now takes 6 s.

**Cost.** None.

**Test.** `TestGatewaysThatStoreTheSameBorrowedValueWriteItOnce`.
