# The files that a fork keeps from a purged parent count toward no tenant

State: open. Nothing is lost.

**Found by** a tester, with a tenant of 2 MiB that uploaded, forked and deleted the parent, four times.

**How it shows.** Once the parent is purged, the tenant's bytes fall by the size of its files of Git LFS, although the fork still serves them.
A tenant cannot purge, so it can pass `--max-bytes` in this way by its limit once in each `history`.

**Cause.** A file counts for the repository that it was uploaded to. For Git objects one fork takes over the parent's packs at a purge. Nothing does that for a row.

**Options.** To charge every fork for all its files would make a family of 1,000 forks pay 1,000 times. The daily sweep could have the first relative that needs a file
take over a row whose payer has gone. It would have to read every relative first, since another may pay already, and that write would start a fork's expiry again.

**Test.** `TestATenantIsHeldToItsLimits/files_that_a_fork_keeps`.
