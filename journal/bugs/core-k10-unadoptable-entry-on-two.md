# An entry whose pack was lost on two of five blocked its repository

State: fixed. Found by the independent test of the core.

**How it showed.** A push was recorded on two replicas alone, and its pack was then damaged on both. With all five up, the repository never settled.

**Cause.** The next attempt passed over only the first holder that answered, and adopted the entry again from the second.

**Fix.** An attempt passes over every holder, for as long as a majority is left without them.

**Cost.** None.

**Test.** `TestScenariosOfProgress`, and its mutant.
