# An `erase` on a copy of whole disks can delete the original's LFS files

State: open.

It takes a copy that keeps inode numbers, the same `lfs_store`, and every gateway of the original stopped. [Nothing then tells the copy](../proof-for-deleting-lfs-files.md#a-copy-of-the-disks) from the original after a restart. The manual says to give such a drill another store.

A fix would need an identity from outside the disks, such as the machine's, and a step by which the operator confirms a move. None has been tried.

`TestACopyOfWholeDisksDeletesNothingWhileTheOriginalIsStopped` shows it, and is expected to fail.
