# After a reopening, a survivor could publish an entry that was then discarded

State: fixed.

The simulator found it, in one seed of two million, as "two entries committed at position 1". It has not been shown on real processes.

**How it showed.** An operator reopened a group from one survivor, which had recorded an acknowledged entry and not yet published it. The operator chose to discard that entry.
The survivor answered the new coordinator's `Settle` with the entry still recorded, published it, and then answered `SetAside` with success, as it had nothing recorded any more. It crashed, which lost the publishing, and the reset was committed at the same position.

**Cause.** There were two.

- The survivor had itself coordinated the lost lineage, and its own `Publish` reached its replica 40 ms after the reopening. A replica believed any word from a member's present disk, whatever its epoch.
  The first account of this bug guessed that the write had begun before the reopening. The trace shows that it began after.
- `Settle` did not wait for a write in progress. That is right in any other case, as the coordinator adopts the entry and so agrees with the write. After a reopening it puts another entry there.

**Fix.** A replica ignores a `Publish` from an epoch that began before the reopening. While it has an entry from before the reopening recorded and a write in progress, it abstains from `Settle`, and is asked again 2 ms later.

A write that had begun before the reopening cannot be called back. Its entry then stays, as one that was published a moment earlier would. If the survivor loses power before that write is on its disk, the entry is discarded as the operator chose. No client can have seen it in between, since reads wait for the reset.

**Cost.** None outside a reopening.

**Tests.** The scenarios "nor does the survivor's own word, which comes before the reset" and "an entry that is being published at a reopening keeps its position", and a mutant for each.
