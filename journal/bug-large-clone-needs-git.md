# A clone of over 650,000 objects cannot be made without Git

State: open.

**Found by** a reading of the manual's limits.

**How it shows.** Git cannot run on any replica, as their disks have no room even for a folder, or it [cannot afford the contents](bug-contents-make-a-repository-unclonable.md). A clone of more than
650,000 objects then fails, with the default budget of 2 GiB. Nothing is lost, and a shallow clone or a fetch of fewer objects works.

**Cause.** The node's own packing keeps about 400 bytes for each object, and may borrow an eighth of the budget for that.

**Tried.** No change was made. Without the bound, one clone could have the kernel kill the node, and on a full disk the table cannot go to a file. The bound grows with `memory_bytes`.

**Test.** `TestAnyNumberOfObjectsIsClonedWithoutGit`, which is expected to fail.
