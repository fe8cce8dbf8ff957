# A push that follows `nodes trust` can be lost with no copy kept

State: open. Found by the review of [weakened promises](../weakened-promises.md).

**How it shows.** Node2 dies with a note that node3 is absent. Node3 returns, the operator ends the wait, and node1 and node3 acknowledge a push. Both die. Node1, the lone control and the gateways' state folders are put back to before the word. Node1 and node2 then take a rival push. Node3 returns and keeps no copy, and `status` is healthy.

**Cause.** That the two serve [cannot be avoided](../notes-of-absence.md#what-cannot-be-had). But `trustedSince` has a replica keep only what is older than a word, and this push is newer.

**Possible fixes,** not tried. If a word covered every later entry, each crash of a coordinator could leave a needless copy, and fail `status`. It should cover entries only until the released keeper has dropped its note. The returning member would have to store that.

**Test.** `TestAPushIsKeptAsideIfControlGoesBackToBeforeTheWordWithTheDisk` is expected to fail.
