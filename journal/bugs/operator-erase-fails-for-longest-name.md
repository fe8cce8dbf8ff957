# An erase always failed for a name of 200 bytes

State: fixed.

**Found by** a tester of the operator's tools, with `operator-erase-fails-for-longest-name`. It had pruned the repository by then.

**Cause.** It listed the prefix `NAME~`, which is too long for a listing.

**Fix.** Such a name has no forks, so they are not listed.

**Cost.** None.

**Test.** `TestANameLeadsToTheRepositoryThatHasIt/longest`.
