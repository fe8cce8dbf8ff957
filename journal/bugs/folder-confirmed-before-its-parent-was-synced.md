# A file could be confirmed before its folder was durable

State: fixed.

It was found by reading the code, and no loss was seen.

**Cause.** A writer that found a folder there took it for durable. The one who had made it might not have synced its parent yet, or have been killed. A loss of power could then take an LFS file or a backup's file.

**Fix.** Only a folder that has an entry counts as durable, since every writer syncs the parent before it puts anything in. That holds between processes too.

**Cost.** A read of the folder in place of a `stat`, and one more sync if it is empty.

**Test.** `TestAFileIsDurableInAFolderThatAnotherWriterHasOnlyJustMade`.
