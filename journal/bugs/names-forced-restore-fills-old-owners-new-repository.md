# A forced restore put a transferred repository into its first owner's new one

State: fixed.

**Found by** a tester of the fixes for names, with `names-forced-restore-fills-old-owners-new-repository`. `restore --force` ran into a new cluster, and the first owner made a repository under the stored name while the stage was filled. That lost its branches, showed the new owner's, and the command exited 0.

**Cause.** Where the restore had seen no repository, its last write had `force` and no generation, so it applied to any.

**Fix.** That write is forced only over a repository whose owner was checked. Otherwise it gets 412, and the next attempt checks the owner.

**Cost.** None. A repository that is made meanwhile under the very name that is restored is still overwritten, as `--force` asks.

**Test.** `TestAForcedRestoreSparesARepositoryThatIsMadeMeanwhile`.
