# With trusted disks, a push is refused beside one full disk

State: open. Found by the simulator, in 2 of 250,000 seeds of that mode.

**How it shows.** Seeds 1000102862 and 1000223306 tell a push `no quorum`, and name one full disk, while the model counts a quorum. Nothing is lost or split. It has not been seen on real processes.

**Cause.** Not traced. It is not known whether earlier builds have it.

**Left to try.** Trace those seeds, and turn them into a scenario.

**Cost.** None, as nothing was changed.

**Test.** `TestTrustedDisksServeBesideAFullOne` is expected to fail. It replays the first seed, so a change of the protocol's timing may hide the bug from it.
