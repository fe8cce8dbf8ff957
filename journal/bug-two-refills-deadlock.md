# With five replicas, a reboot during the refill of two disks stalls it

State: open. Found by the independent test of the fixes. `fd5f738` has it too.

**How it shows.** Two nodes start on empty folders, and one of their machines, with its member of control, restarts during the refill. The remaining groups stay at three copies with every node up, until `nodes trust --accept-loss`.

**Cause.** In the joint configuration one new disk waits for the other node's old disk. Control's restart has voided the absence, which had no keepers yet.

**Left to try.** Excuse a disk that was replaced before the waiting disk joined the group. That was not tried.

**Test.** `TestAMachineRestartsWhileTwoDisksOfFiveAreRefilled`, expected to fail.
