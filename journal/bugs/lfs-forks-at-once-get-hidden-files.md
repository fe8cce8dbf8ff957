# Forks that were made at once could get a hidden LFS file

State: fixed.

**Found by** a tester of the LFS fixes. Twelve forks were made together, after a branch had been hidden. One of 96 had its file.

**Cause.** A fork listed the parent's table, and then asked whether the present table was marked. Another fork had marked it in between, so the first went on with the unmarked commit. The same race could withhold a file that had just been shown.

**Fix.** The very commit that the fork starts with is checked, and the references are listed again until it passes.

**Cost.** After six listings the fork gets 503. One that has to mark rows works out the hidden files twice.

**Test.** `TestForksThatAreMadeAtOnceGetNoHiddenFile`.
