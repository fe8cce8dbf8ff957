# A trim that a snapshot overtook made a short history pass for whole

State: fixed.

**Found by** reading the expiry of history. It was shown in a store, and not on real processes.

**How it showed.** A replica installed a snapshot without its entries, between a trim's reading of old entries and its write. It then called a young idempotency key unused, where it must [abstain](short-history-forgets-keys.md).

**Cause.** A trim deletes the record of a short history, since an old entry proves that all younger ones are there. It did not check that this entry still was.

**Fix.** A trim does nothing unless its last entry is still kept.

**Wrong guess.** The release of level 8 trims without deleting that record, which was thought to lose keys after a rollback. A record only ever makes a replica abstain, for 30 hours at most.

**Cost.** One read of the database for each trim.

**Tests.** `TestATrimThatASnapshotOvertakesLeavesItsHistoryShort`, and for the wrong guess `TestARecordOfAShortHistoryThatOutlivesATrimLosesNoKey`.
