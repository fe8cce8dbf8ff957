# `verify` failed for good at a sound follower of a prefix

State: fixed.

Found by an outside tester, with the script `regions-cache-verify-fails-on-alias`.

**How it showed.** A purged name in the prefix was given to a repository from outside, and `verify` then said that it was being renamed.

**Cause.** It followed the alias to a repository that the follower does not have.

**Fix.** It verifies the row under the name, which is all that the follower has.

**Cost.** None.

**Test.** `TestAFollowerOfAPrefixKeepsNothingThatHasLeftIt` in `test/regions`.
