# A follower of a prefix copied what had been transferred out of it

State: fixed.

Found by an outside tester, with the script `regions-cache-copies-transferred`.

**How it showed.** A cache of `acme/` had the new owner's pushes on its disk, and other owners' forks. Its list and `verify` showed neither.

**Cause.** It went by stored names alone.

**Fix.** It keeps a repository only if the present name has the prefix too. The primary sends no contents of any other, and the follower purges the copy that it has.

**Cost.** Reads of such a repository go to the primary.

**Test.** `TestAFollowerOfAPrefixKeepsNothingThatHasLeftIt` in `test/regions`.
