# A busy repository's replica catches up so slowly that a second fault fails pushes

State: open.

An outside tester found it, with `hot-second-fault-fails-pushes.sh`.

**How it shows.** One repository takes 1,000 pushes a second. A replica returns after 40 s with half a core, and another
is killed 10 s later. About 19,000 pushes fail, though two of three replicas are up at every moment.

**Likely cause.** `share.work` checks every missed push again, at the cost of a live one. Cleaning and merging take half
of the node meanwhile: only `endRecord` calls `NotePush`, so a node that only replays takes itself for idle.

**Fix.** No fix has been tried in the project. The tester tried two patches, in three runs each. Pausing maintenance
during a long replay left 903 to 2,868 failures. Replaying from a peer's list of objects left 70 or fewer, but would
copy one replica's wrong list.

**Test.** `TestMaintenanceGivesWayToAReplicaThatReplaysPushes` (`internal/tools/sim`) shows the second cause, and is
expected to fail. Only the script shows the failed pushes.
