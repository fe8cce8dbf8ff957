# With trusted disks, nodes wait ten seconds for a disk that was emptied

State: open. Found by the simulator. It has not been seen on real processes.

**How it shows.** Several members restart, and learn of an entry from one whose disk is then emptied. They refuse that repository until their ten seconds of patience are over, while the simulator's model expects them to serve.
Of 300,000 seeds in each mode, run once rule 23 was in, one ended so. [One other](failed-claim-stops-abdicated-move.md) stalled, and none lost or split a commit.
At `2764e1a9`, 500,000 seeds of each mode passed. Nothing had been done about this stall, so it is only rare.

**Cause.** By our reading of the trace, they cannot tell an emptied disk from a volume that is late. So the model may be the one at fault.

**Left to try.** Decide that, and then run a million seeds of each mode.

**Cost.** None, as nothing was changed.

**Test.** None. A seed replays only on the code that it ran on.
