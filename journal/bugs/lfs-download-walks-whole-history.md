# With hidden references, a reader's LFS download waited for a walk of the whole history

State: fixed.

**Found by** a tester of the LFS fixes. A repository had 100,000 commits, and one hidden commit named a file. After each push, a reader's first download of any other file took over 40 s on a crowded machine, and 0.04 s with nothing hidden.

**Cause.** Each request worked out all the hidden files, which needs the pointers of the whole visible history.

**Fix.** That walk is made only for a request that asks for a file which a hidden commit names.

**Cost.** None. Such a request, and a fork, still wait for the walk once after each write.

**Test.** `TestTheVisibleHistoryIsWalkedOnlyForAFileThatAHiddenCommitNames`.
