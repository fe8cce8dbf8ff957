# A read that a reopening overtakes is told a position of the next lineage

State: open. Found by reading the API's handlers, beside [the same bug in writes](bug-write-across-reopening-gets-wrong-position.md).
It was shown with a stub cluster, and not on real processes: a gateway must pause between a read and its reply for as long as a reopening takes.

**Cause.** `Server.position` takes the lineage from the map as it is at the reply. The state that was read may be lost, and the new lineage gives its position to another.

**Considered, and not tried in code.** Note the lineage before the read, and answer 503 if it has changed by the reply. The list of repositories needs that for each group.

**Test.** `TestAReadThatAReopeningOvertakesKeepsItsLineage`, which is expected to fail. It covers `GET refs` only.
