# An `erase` on a copy of whole disks deleted the original's LFS files

State: fixed.

The author of the rule for copies named it.

**How it showed.** It took a copy that keeps inode numbers, the same `lfs_store`, and every gateway of the original stopped. A purge and an `erase` in the copy then deleted files that the original had rows for.

**Cause.** The copy was told only by an inode number, which is on the disks.

**Fix.** A gateway also goes by its kernel's boot, and deletes nothing in a new one until a gateway that has stayed in its own has confirmed it. See [the account](../proof-for-deleting-lfs-files.md#a-copy-of-the-disks).

**Cost.** Once the machines of all gateways have restarted together, sweeps and `erase` delete nothing until the operator has deleted `@store/runs/`. With one gateway that is every reboot. The log and `erase` say so, and `status` does not.

**What cannot be told.** A snapshot of a machine with its memory has the same boot. Nor does a gateway notice that it has been pointed at copies of its own control and nodes, on the same machine and with the same state folder.

**Tests.** `TestACopyOfWholeDisksDeletesNothingWhileTheOriginalIsStopped` and `TestGatewaysThatRebootOneAtATimeGoOnDeleting` in `test/lfs`.
The first used to restart its gateway in the very same folder and boot, which no copy on another machine does. A test cannot reboot, so it now changes the boot that the folder has recorded.
