# A reader could learn of deleted commits through its haves

State: fixed.

[The decision on deleted commits](deleted-commits.md) left this, and a reading of the journal listed it as a bug. A reader that claimed to have a deleted commit was acknowledged,
and could be sent a delta that copies from one of its files.

Only the wants of a reader were tested for reachability. Now its haves are too, as they already were in forks, unless the gateway has lately seen references hold all of them.
The cost is that test in most fetches with a read token. Clones, writers' fetches and pushes pay nothing.

`TestAReadTokenIsNotToldThatADeletedCommitIsStored` shows it.
