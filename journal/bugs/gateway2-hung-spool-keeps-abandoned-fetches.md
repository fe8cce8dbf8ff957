# A hung spool kept a thread and a pack for each abandoned fetch

State: fixed.

**Found by** the second independent test of the gateway. After 1,500 clones had given up, a gateway with 128 MiB had 500 MiB and 1,509 threads.

**Cause.** Each answer's writer went into a call to the disk, which nothing interrupts.

**Fix.** At most 32 writers are in such calls. Another waits until its client leaves or five seconds pass, and its answer then goes to the client without the disk.

**Cost.** On a disk that slow, a clone fails if its node does. The first 32 wait for the disk.

**Test.** `TestAHungDiskHoldsFewWritersAndOtherAnswersPassIt`.
