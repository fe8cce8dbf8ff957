# Old versions of pruned bundles stayed in a bucket for good

State: fixed.

**Found by** the independent test of the operator's tools. One run could not destroy them, and all later runs exited 0.

**Cause.** The expired manifests, which were the only sign of that work, were removed although it had failed.

**Fix.** They stay until it is done. Each ordinary run also destroys the old versions from before a repository's last prune, and those in a pool, which mends what earlier releases left.

**Cost.** One more listing in each run for a repository that was ever pruned, and for a family with forks.

**Test.** `TestNothingThatIsNeededIsRemoved/old-versions`.
