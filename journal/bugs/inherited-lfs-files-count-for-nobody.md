# The files that a fork keeps from a purged parent count toward no tenant

State: fixed. No release had it.

**Found by** a tester, with a tenant of 2 MiB that uploaded, forked and deleted the parent, four times.

**How it shows.** Once the parent is purged, the tenant's bytes fall by the size of its files of Git LFS, although the fork still serves them.
A tenant cannot purge, so it can pass `--max-bytes` in this way by its limit once in each `history`.

**Cause.** A file counts for the repository that it was uploaded to. For Git objects one fork takes over the parent's packs at a purge. Nothing does that for a row.

**Options.** To charge every fork for all its files would make a family of 1,000 forks pay 1,000 times. The first plan was that the daily sweep has a relative
take over each row whose payer has gone. It would have to read every relative first, it would leave a gap of up to a day, and its write would start a fork's expiry again.

**Fix.** Nothing is written. A fork's table already has each ancestor's sum as of the fork. A node's count charges a fork for a sum that its parent no longer has in full,
and charges a tenant the largest of its repositories' sums for each uploader. A sum has its repository's generation, or a new repository with the parent's name would stand in for it.
That also covers a parent that is pruned. A fork's prune now lowers the inherited sums too.

**What is left.** The largest sum is less than the union if relatives have been pruned differently, which takes an admin. A transfer asks for room for the repository's own uploads only.

**Test.** `TestATenantIsHeldToItsLimits/files_that_a_fork_keeps`.
