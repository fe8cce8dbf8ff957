# The folder beneath a mount point was filled, and then hidden

State: fixed. Found by the simulator, and shown on real processes by the independent test of the core.

**How it showed.** Two nodes in turn started before their volumes were mounted. Their empty folders were filled and took a push. Mounting both volumes
closed the groups, and the reopening lost the push.

**Cause.** Any empty folder was a new disk.

**Fix.** A node notes in its state folder under which mount point its data is. If the data folder is empty and that is no mount point now, the node waits,
and writes nothing. It goes on by itself once the volume is there. An emptied or new volume on that mount point is still filled at once.

Waiting on every empty folder was rejected: emptying the folder is the documented way to replace a disk. The test's first script exchanged plain folders
with `mv`, which no node can tell from two replaced disks followed by two old ones. That is the loss of a majority. `status` now says to put the filled folders back,
which loses nothing. The script was rewritten with real mounts.

**Test.** `TestANodeWaitsForAVolumeThatWasMountedOverItsFolder`, which needs root.

**Cost.** To move a node's data off a volume by having it refilled, delete the file `volume` in its state folder. A node is guarded only from its second start
on this release, and not if its state folder is lost too.
