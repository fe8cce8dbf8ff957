# The check of a huge push can still pause a node with its disk

State: open. It is what is left of [the freeze during a large check](bug-storage-k30-stall-freezes-node.md), and is known by reading.

Once the tables of the checks in progress pass a quarter of the memory budget, further ones go to mapped files, and a write to one can wait in a page fault.
Unbounded memory would end the pause, but could end the node, and would do so on every replica at once. Tables that are read and written with system calls would be a real fix. That was not tried.

Test: the end of `TestATableIsMappedFromTheDiskOnlyIfNoMemoryCanBeLent`, expected to fail.
