# A push that had waited unread applied after it had lost a race

State: fixed.

**Found by** a tester of the fix for late writes, with `late-unread-push-applies-after-lost-race`.

**How it showed.** Git read `main` at A, and its gateway was paused. A rival pushed B, and only then did the push of A to C reach the gateway's socket, which stayed open. A second send lost, which settles a push. The rival's push was undone, the gateway resumed, and C applied.

**Cause.** A request that has waited unread names the last entry from before it came. Rule 26 looks for updates away from the expected value since then, which is enough only if the reference had that value there. The gateway had checked that at a later position.

**Fix.** The gateway searches the entries since the request came, and refuses it as overtaken if one has moved a reference to a value that the client expects, or has renamed the repository.
The replicas' rule is unchanged. Had they counted such updates, a commit that the API makes again on a new tip would be overtaken by that tip. A keyed write is spared, as its key settles it.

The search goes by each push's own date, which is the median of several clocks. An entry's is that of the latest clock, so one wrong clock would have refused every slow push that followed another.

**Cost.** A write that waited over a second for its first look, while the repository was written, reads some entries more. The search ends after 16 reads, and then leaves the write to the replicas.

**Test.** `TestWhatAPausedGatewayReadsLateGainsNothingByWaiting`.
