# Requests were refused while a replica that had trailed a storm caught up

State: fixed. Found by the independent check of clients' records.

**How it showed.** A node runs a thirtieth of the time through 160 s of landings, and then at full speed. Another is killed. Until the first had caught up, landings and reads were told `no quorum` or `busy`.

**Cause.** No storm is slowed for a node that is lastingly slow. The replica must redo every landing that it missed, and a push waited four seconds for it, and a read eight.

**Fix.** A replica that a majority may need says that it is catching up, for as long as its position rises. The coordinator then waits as for a long run. The pushes in its queues, and the reads that wait for the entry in flight, get up to a minute more.

**What failed, or was set aside.** To slow the storm would let one slow node set the pace.

**Cost.** Those requests are slow where they were refused, and hold their memory meanwhile. A replica that needs a snapshot says nothing, like a disk that is being refilled.

**Test.** `TestAPushWaitsForAReplicaThatHasTrailedForLong`, and two scenarios of the simulator, with a mutant for each of the three waits.
