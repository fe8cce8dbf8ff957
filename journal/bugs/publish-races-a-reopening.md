# After a reopening, a survivor can publish an entry that is then discarded

State: open.

The simulator found it, in seed 310073, as "two entries committed at position 1". It is the only such seed among two million, of which half had trusted disks.

An operator reopens a group from one survivor, which has recorded an acknowledged entry and not yet published it. The operator's choice discards that entry. But a `Publish` from before the reopening is waiting for the survivor's disk.
The survivor answers the new coordinator's `Settle` with the entry still recorded, publishes it, and then answers `SetAside` with success. It crashes, which loses the publishing, and the reset is committed at the same position.

In that trace no client sees the entry after the reopening, as reads and pushes wait for the reset. Whether a webhook or the feed could has not been looked at. It has not been shown on real processes.

A fix would have `Settle` wait for the writes that the replica has begun. None has been tried. `TestRunsThatStillFail` shows it, and is expected to fail.
