# A read that waited in the kernel could stop the whole node

State: fixed.

**Found by** a reading of the code, and shown with a buffer whose page the kernel had to wait for.

**Cause.** Reads from the page cache were hidden from Go's scheduler unless the log was being written. A miss starts readahead, which can wait for a stalled device, and the next collection then waited for that read.

**Fix.** They are ordinary system calls.

**Cost.** A read may wake the runtime's monitor thread. That was not measured.

**Tests.** `TestRootACollectionDoesNotWaitForAReadThatWaitsInTheKernel`.
