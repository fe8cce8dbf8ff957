# In three simulated runs of two million, a landing or a refill stalls

State: open.

A million seeds in each mode ran on `a5c21e75`, and three failed. None broke a check of safety. The causes have not been traced, and no fix has been tried.

| Seed | What fails |
|---|---|
| 1000308938, 1000475640 | A landing is told `no quorum` after 1.5 s, though a majority is there |
| 680693 | The refill of one member of five never ends. The node with the new disk coordinates the group, and lists it again every four seconds |

Replay one with `go test ./internal/tools/sim -run Seeds -seed N`. `TestRunsThatStillFail` runs all three, and is expected to fail.
