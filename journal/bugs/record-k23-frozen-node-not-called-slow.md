# A disk that hung outside the log was never called slow

State: fixed. Found by a fault test, one time in ten, and then by the independent check of clients' records.

**How it showed.** A disk stalled for good, and the next push to each repository was large. Nobody called the node slow, so no alert fired.

**Cause.** Only the log's writes were timed. The node hung in staging the packs, and never came to write its log.

**Fix.** A node that hears of entries and logs nothing for a second times a synced write of its own, and reports that once it has taken over a second.

**What failed, or was set aside.** To time every write would take a large pack's sync for a stall.

**Cost.** Such a node makes one small write a second. Idle nodes and busy ones make none.

**Test.** `TestOnlyADiskThatFailsToWriteIsProbed`.
