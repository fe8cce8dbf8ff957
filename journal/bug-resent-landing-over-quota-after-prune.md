# After a prune, a landing that is sent again is refused for the quota that it filled

State: open.

**Found by** the independent test of landings. A landing of 3 MB was replayed under a quota of 5 MiB. Sent again after `repo prune`, it got `over quota`, though it was on the branch.

**Cause.** By reading, `unlessLanded` submits the landing without its pack. The replicas need the pushed commit, which is garbage after a replay, and the prune has removed it.

**Fix.** None was tried. The second try could carry only the pack's commits.

**Test.** `TestALandingThatIsSentAgainAfterAPruneIsNotRefusedForTheQuota` is expected to fail.
