# Groups close when two refilled folders are swapped for their earlier ones

State: a limit, which [the guarantees](../../docs/guarantees.md#limits) state. Found by the independent test of the core.

**How it showed.** Two nodes' folders are moved away in turn and refilled, and take a push without the third. Then both earlier folders are put in their place. The groups serve nothing until the later ones are put back.

**Cause.** The push is only in folders that no process can reach.

**Fix.** None is possible: [serving would lose that push](../volumes-by-content.md), and the first half cannot be told from two replaced disks. `status` says what to put back.

**Cost.** None, as nothing was changed.

**Test.** `TestFoldersThatComeBackAfterTheyWereReplacedLoseNothing` requires the refusal, and checks that nothing is lost.
