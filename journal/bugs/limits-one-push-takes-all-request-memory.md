# One push held all of a gateway's memory for requests

State: fixed. Found by an outside tester, with `limits-one-push-takes-all-request-memory.sh`.

**How it showed.** While a push of 250,000 references was being refused, all other repositories were told `busy`.

**Cause.** A request had to leave room only for what its repository's other requests held.

**Fix.** It also leaves an eighth of what its tenant holds, itself included. The same goes for the spool. See [memory at the entrance](../memory-at-the-entrance.md).

**Cost.** The largest request is eight ninths of `request_memory_bytes`.

**Test.** `TestNobodyTakesTheLastRoomOfAnother`.
