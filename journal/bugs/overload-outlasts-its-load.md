# An overload went on under a load that the cluster could serve

State: fixed.

**Found by** [the measurements of the gate](../refusing-at-the-door.md), as a suspicion. The gate's model could not show it, since its refusals and small batches cost nothing.
With both costs, a cluster that had served 0.92 of its capacity without a failure refused 23% of that load for good after one flood.
A real one on three cores still refused a third to a half of 0.85 of its capacity 20 s after a flood. It had also tipped over before that flood, on a machine whose host was stealing much of its time.

**Cause.** An overloaded gateway allowed a quarter of the usual calls. That shortens waits, but makes smaller batches, so the cluster serves less.
The overload ended only once under a tenth was refused, which that smaller capacity could not reach.

**Fix.** The bound follows the share of refusals, and is tightest only from 60%. Fewer refusals raise it, which makes fewer still. A real run at 0.75 of the capacity stopped refusing about ten seconds after its flood.

**Not taken.** Ending an overload below the rate that was served before it. That rate would be measured just as a flood disturbs it.

**Cost.** In a mild overload more calls are in progress, so each takes longer: up to four times as many are ahead of it on the nodes.
The rule relies on the tightest bound's serving over 40% of the capacity. At 1.5 times the capacity it was measured at about 70%.

**Test.** `TestAnOverloadEndsUnderAnyLoadThatWasServedBeforeIt`.
