# A fork's paused checkout stopped its parent's shallow clones

State: fixed. Found by an outside tester, with `review-fork-holds-pool-of-checkouts.sh`.

**How it showed.** They took 5 to 8 s beside a busy tenant's checkouts.

**Cause.** The scheduler paused the job that had the family's pool.

**Fix.** A checkout waits 250 ms for another tenant's, and then does without the pool. The permits for large objects in the API had the same fault, and their holders are no longer paused while anybody waits.

**Cost.** That checkout is made the ordinary, slower way.

**Test.** `TestACheckoutDoesNotWaitOutAnotherTenants` and `TestTheHolderOfAPermitIsNotPausedWhileAnybodyWaitsForOne`.
