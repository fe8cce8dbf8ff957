# A fork keeps a prune from freeing a full node

State: open.

An outside tester found it, with `disks-fork-stops-prune-on-full-node.sh`.

**How it shows.** A full node has missed more tags than it has room for, and then a prune. It prunes the parent ahead of
those references, but a fork's links keep the junk. The fork's own prune fails again and again, so the disk ends fuller
than it was.

**Likely cause.** `Store.repackAhead` marks the parent diverged until its references are stored, and `holdsObjectsFor`
takes no diverged donor. So the fork tries to pack the whole history for itself, for which there is no room. The
parent's references wait for the room that only the fork's prune would free.

**Fix.** No fix has been tried.

**Test.** `TestAForkGoesOnSharingWithAParentThatHasPrunedAhead` (`internal/store`) shows the fork's second copy, on a
disk that has room for it. It is expected to fail.
