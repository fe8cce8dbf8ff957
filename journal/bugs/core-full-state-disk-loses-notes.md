# A note that found no room was reported as stored

State: fixed. Found by the independent test of the core.

**How it showed.** A state folder was full for some seconds while a member died. Much later the two others crashed together, and one waited for the dead member.

**Cause.** A write that failed removed the file and reported success. That is safe, but nothing wrote the file again.

**Fix.** Such a write still drops a note, but stores none, so the declarer asks again. The node logs the failure once, and writes the file again until it succeeds.

**Cost.** A move beside a dead member waits while a keeper's state folder is full.

**Test.** `TestNotesThatFoundNoRoomAreWrittenLater`, which needs root, and `TestScenariosOfProgress` with its mutant.
