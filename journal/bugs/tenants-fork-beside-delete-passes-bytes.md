# A fork or an undelete that raced a delete could pass its tenant's limit of bytes

State: fixed.

The author of the tenants' ledger named it.

**How it showed.** An undelete of a fork was given room for 10 bytes, as the tenant paid for its parent's 900 anyway. The parent was deleted, a push of 800 took its room under a limit of 1,000, and then the undelete applied. It was reproduced on a gateway's accounts with simulated counts, and not with processes.

**Cause.** What the write shares was in no claim, so a count could show it as free.

**Fix.** Whatever a count finds freed while a fork, an undelete or a transfer is in flight stays claimed until that ends. A write that needs the room waits, and is judged by the next count.
To claim the parent's size outright would have refused a fork that adds nothing. To believe no lower count while any fork is in flight would never have made room for a tenant that forks all the time.

**Cost.** An undelete and a transfer ask the nodes twice for what they add. A gateway's first fork for a tenant with `--max-bytes` waits for a count. Close to the limit, a write that follows a delete can wait up to 10 s for the forks in flight.
A fork through another gateway is one of that gateway's writes in flight, which [may pass a limit](../../docs/tenants.md#by-how-much-a-limit-can-be-passed). It then counts with all that it shares.
Freed room is held only for the writes that were in flight when a count found it so. [To pass it on](tenants-forks-multiply-phantom-bytes.md) kept a tenant's pushes waiting.

**Test.** `TestADeleteMakesNoRoomThatAnUndeleteInFlightTakesBack` in `internal/gateway/tenancy`.
