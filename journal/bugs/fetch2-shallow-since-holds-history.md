# A clone with `--shallow-since` held every commit, outside the budget

State: fixed.

**Found by** the second independent test of fetches. Three clones of 600,000 commits took a node with 128 MiB to 906 MiB.

**Cause.** The search for the boundary kept each commit's header and three maps, and its job reserved nothing for that. Nor did it end when its reader left.

**Fix.** It keeps one byte beside each id. Past 100,000 commits it starts again in a job that reserves memory by the repository's size. It gives way, and ends with its job. A round that is not the last walks at most 20,000 commits to see whether it could be.

**Cost.** The search reads each commit twice. A reader who is over 20,000 commits behind may need more rounds.

**Tests.** `TestTheWayToFarShallowCommitsKeepsLittleOfEach`.
