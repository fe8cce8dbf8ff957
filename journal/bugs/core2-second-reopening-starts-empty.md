# After one reopening, every old disk was set aside for good

State: fixed. Found by the second independent test of the core.

**How it showed.** A cluster had had a reopening. Later all three data folders were put back to snapshots from after it. Each node set its disk aside, and the next reopening began empty.

**Cause.** Once any group had been reopened, any old disk was taken to be from before that.

**Fix.** A node notes in its data folder how many reopenings it has heeded, and from which watermark. An old disk that has heeded all, and has come that far, stays a head start.

**What failed, or was set aside.** The count alone would not do. Copying an old folder over a newer one can leave the newer file there.

**Cost.** One small file, `REOPENINGS`. A snapshot that an earlier release made lacks it, and is still set aside.

**Test.** `TestScenariosOfProgress`, and its mutant.
