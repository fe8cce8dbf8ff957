# A follower passed on a push whose name had gone to another repository meanwhile

State: fixed. Found by the independent test of clients.

**How it showed.** The forge gave a name to another repository while a small push to it was arriving. A primary refuses that push. A follower sent it on, and it went to the new repository.

**Cause.** A follower collects the first 256 KiB before it calls the primary, which looks the name up only then.

**Fix.** The follower checks the client's rights again before it calls, as a primary does once a push has arrived.

**Cost.** One more check for a push that took over 50 ms to arrive.

**Limit.** Each gateway remembers the forge's answers for `cache`, so for that long the two may still differ.

**Test.** `TestAFollowerPassesOnNoPushWhoseNameHasPassedToAnotherRepository`.
