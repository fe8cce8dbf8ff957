# A tenant that kept forking had its pushes held, though it was nearly empty

State: fixed.

A tester of [the fix for a fork beside a delete](tenants-fork-beside-delete-passes-bytes.md) found it, before that was released.

**How it showed.** A tenant with a limit of 1 GiB held 1 MB, and deleted 900 kB of it. Eight clients forked one of its repositories in a loop. After about 15 s a push of a few hundred bytes waited until the forks stopped, for 11 s in one run and 17 s in another. Without the forks the slowest push took about a second.

**Cause.** What a count found freed was claimed once for each fork in flight. When those ended, their claims were added to what the tenant was known to hold, so the next count found all of it freed again. The claim was thus multiplied by the number of forks at each count, for as long as any was in flight.

**Fix.** Freed bytes are held once, until the last of the forks that were in flight has ended. A count never finds a hold freed.

**Cost.** A later fork does not inherit a hold. So a tenant can still pass its limit if, between two counts, one fork brings a deleted parent's bytes back, a second begins from it, the first is deleted, and a push takes the room.

**Test.** `TestADeleteMakesRoomForATenantThatForksAllTheTime` in `internal/gateway/tenancy`.
