# `export` failed on a read-only volume

State: fixed. Found by the independent test of the operator's tools.

It is the same bug as [the one that the test of storage found](bug-storage-export-needs-writable-disk.md), which has the cause, the fix and the test.
