# A hung spool disk stopped small pushes, while `status` passed

State: fixed. Found by the independent check of clients' records.

**How it showed.** One gateway's spool was frozen. Each large push kept a thread and its memory, though its client had gone. Once those had the spare memory, a push of 50 KB was spooled too, and hung. `status` said `Healthy.`

**Cause.** Writes to the pushes' spool had no time limit, and the gateway reported nothing while its own trial of the spool had not returned.

**Fix.** Once one step on that disk has taken 20 s, every push that waits for it is refused as `busy`, and gives up its memory. So is each new one, until the disk answers. `status` names the gateway meanwhile.

**Cost.** A goroutine for each write to the spool. A disk that stalls for 20 s now fails the large pushes that would have waited it out.

**Limit.** The threads of the first 20 s stay until the disk answers. `/readyz` passes, as small pushes and reads work.

**Tests.** `TestAGatewayWhoseSpoolHangsRefusesOnlyLargePushesAndSaysSo` and `TestAHungSpoolHoldsNoPushUntilItAnswersAgain`, with a step that blocks in place of a frozen disk.
