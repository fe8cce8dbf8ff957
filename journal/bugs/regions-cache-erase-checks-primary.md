# `erase` at a follower of a prefix reported on the primary's replicas

State: fixed.

Found by an outside tester, with the script `regions-cache-erase-checks-primary`.

**How it showed.** It said that a secret was gone from every replica, while a stopped node of its own had it.

**Cause.** The follower guessed that a name outside its prefix was of a repository that it had never had, and passed the question on.

**Fix.** It looks the name up first, and answers from its own nodes if it has ever had a copy.

**Cost.** One more round trip for that call.

**Test.** `TestAFollowerOfAPrefixKeepsNothingThatHasLeftIt` in `test/regions`.
