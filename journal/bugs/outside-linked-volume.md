# A link into a missing volume ended the node

State: fixed. Found by the independent test of the surroundings.

**How it showed.** A node whose data folder was a symbolic link into a volume that was not yet mounted overwrote its note of the volume, and exited.

**Cause.** A link whose target is missing was taken for a folder that had yet to be made.

**Fix.** The search for the folder's volume follows such a link.

**Cost.** None.

**Test.** `TestWhenAProcessWaitsForItsVolume`, which needs root.
