# After the loss of a state folder, a sound majority waits for a dead member

State: open.

[The guarantees](../../docs/guarantees.md#limits) state it as a limit. Found by the review of [weakened promises](../weakened-promises.md).

**How it shows.** Node3 is long dead. Node1 and node2 crash, and node2 loses its state folder. Pushes are refused until node3 returns or an operator ends the wait. Nothing is lost.

**Cause.** A [note of absence](../notes-of-absence.md) is only in its keeper's state folder.

**A possible fix,** not tried: a second copy in the data folder. A node on another disk can withdraw its notes today, and could not reach that copy, so a withdrawn note might come back.

**Cost.** None, as nothing was changed.

**Test.** `TestALostStateFolderMakesNobodyWaitForADeadMember` shows the refusal as an expected failure, and requires that the member's return ends it.
