# A row with no entry crashed the members of a moving group

State: fixed. Found by the independent record of faults. No release had it.

**How it showed.** After a power cut of a whole cluster of three, one node's disk was emptied. Two nodes then panicked at every start, so the cluster stayed down. Nothing was lost.

**Cause.** A move names all of a group's repositories to each member in one message. One name had a row at position zero, and a member without that row read a field of nil.

**What it taught.** The simulator's disks could not hold a row with no entry, so no number of seeds would have found it. They can now, though only a scenario makes one.

**Test.** The scenario "a move passes a row that has no entry" in `TestScenariosOfRefills`.
