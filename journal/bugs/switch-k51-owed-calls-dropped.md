# A planned switch dropped the calls that a webhook was owed

State: fixed.

**Found by** the independent test of switches. A tag was pushed while the receiver was down, and then the regions switched. The receiver heard `lost_through`, and never of the tag. The cluster's webhook had its owed calls made by the former primary, in no order with the new one's.

**Cause.** Neither events nor a webhook's place crossed.

**Fix.** Copies [carry](switch-k51-keyed-retry-applies-twice.md) the entries that a webhook may be owed, and the place of a repository's own. After a promotion one gateway lists the repositories, and adopts those that owe calls. The cluster's checkpoint is handed over at the end of the drain. Where a carried entry is missing, the call is `lost_through`.

**Not taken.** Having the switch wait for the receivers would let one tenant's dead URL forbid it. Leaving the calls to the former primary loses them when it is shut down, which is why one switches.

**Cost.** A follower stores such events beside its net updates. With a cluster's webhook, a first copy brings 25 hours of them. A promotion lists all repositories once, in the background.

**Tests.** `TestKeysPositionsAndOwedCallsOutlastAPlannedSwitch`.
