# A push that follows `nodes trust` could be lost with no copy kept

State: fixed. Found by the review of [weakened promises](../weakened-promises.md).

**How it showed.** Node2 dies with a note that node3 is absent. Node3 returns, the operator ends the wait, and node1 and node3 acknowledge a push. Both die. Node1, the lone control and the gateways' state folders are put back to before the word. Node1 and node2 then take a rival push. Node3 returns and keeps no copy, and `status` is healthy.

**Cause.** That the two serve [cannot be avoided](../notes-of-absence.md#what-cannot-be-had). But a replica kept only what was older than a word, and this push was newer.

**Fix.** Control's record of a loss of data has the time at which that was noticed. If an operator has ever given a word, a replica also keeps what it gives up from before that time.

**Not taken.** If a word covered every later entry, each crash of a coordinator could leave a needless copy, and fail `status`.

**Cost.** In a cluster that has had a word, a push that was in flight at a crash before control lost data may be kept aside needlessly.

**Limit.** A holder that is repaired while control is down, and before anybody has noticed its loss, cannot know of it. That is by reading.

**Test.** `TestAPushIsKeptAsideIfControlGoesBackToBeforeTheWordWithTheDisk`, which fails without the fix.
