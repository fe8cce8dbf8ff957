# A prune that came with a switch destroyed states that were saved after it

State: fixed.

**Found by** an independent test of regions. A former primary had a prune that never crossed. After the failback, the next backup removed every state of the time between, and exited 0.

**Cause.** The backup took any rise of a repository's time of pruning for a new prune.

**Fix.** If regions have been switched, a chain whose last state was saved after that time, and did not know of it, expires as any other does.
This guards the backup whatever release the cluster runs. Without a switch, no clock is asked.

**Cost.** If the backup's clock is ahead by more than lay between a save and a real prune, and a switch comes before the next run, that chain stays until it expires. `repo erase` names it.

**Test.** `TestAnErrorIsNoAnswer/foreign-prune`.
