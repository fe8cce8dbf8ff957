# A replica that has trailed a storm cannot take over at once

State: open. Found by the independent check of clients' records.

**How it shows.** A node runs a thirtieth of the time through 160 s of landings, and then at full speed. Another is killed, and landings are refused until the first has caught up.

**Cause.** No storm is slowed for a node that is lastingly slow. The replica must redo every landing that it missed, and a push waits four seconds for it.

**Left to try.** Nothing has been tried in code. To slow the storm would let one slow node set the pace. A replica that is catching up could say that it is getting further, so that pushes wait and are not refused, but those behind them would then be told `busy`.

**Cost.** None, as nothing was changed.

**Test.** `TestAReplicaThatHasTrailedForLongMakesAQuorumAtOnce`, which is expected to fail.
