# A prefix follower told Git LFS that other repositories did not exist

State: fixed.

**Found by** the independent test of regions. A clone through the follower worked, and its checkout of large files got 404.

**Cause.** The question for the LFS server went to the follower's own nodes.

**Fix.** It goes through `intercept`, as Git's requests do, over HTTP and SSH. The follower takes the server from the primary's redirect.

**Cost.** None.

**Test.** `TestWhatAFollowerPassesOnGetsThePrimarysAnswer`.
