# An old landing that is sent again after a prune is refused for the quota

State: open.

**Found by** the work on [the same for a recent landing](bug-resent-landing-over-quota-after-prune.md).

**How it shows.** A landing is replayed, and the repository pruned. Sent again, its pack no longer fits the quota. If it lies beyond 16 reads of the history, or the history is trimmed, it gets `over quota` and not its first answer. Nothing changes.

**Cause.** The replicas no longer have the pushed commit, and the gateway's search for the first answer is bounded.

**Fix.** None was tried in code. Without the bound, every landing that is over the quota would read all of the history, and still miss what is trimmed.
The replicas could judge such a landing with its pack, and refuse it unless it changes nothing. That needs a new kind of allowance.

**Test.** `TestAPrunedLandingFarBackInHistoryIsNotRefusedForTheQuota` is expected to fail.
