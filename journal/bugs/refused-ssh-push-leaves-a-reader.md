# A push over SSH that was refused halfway left a reader on its channel

State: fixed.

**Found by** reading, in the independent review of the gateway. A test of `untilPackEnd` then showed it taking input after it was closed.

**Cause.** A goroutine read ahead to find the pack's end, and closing did not stop a read that had begun. The channel's end wakes only one of two readers.

**Fix.** It is a coroutine, which reads only during a read of the pack.

**Cost.** None.

**Test.** `TestAPackThatIsGivenUpLeavesNoReaderOnItsStream`.
