# A fork beside its parent's purge marked two replicas as diverged

State: fixed. Found by the independent test of a forge's use, with a parent of 10,000 files and one node down.

It is the same bug as [the one with a large file](bug-storage-fork-copy-false-damage.md), which has the cause, the fix and the test.
