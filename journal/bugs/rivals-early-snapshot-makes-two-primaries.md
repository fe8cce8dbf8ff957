# A snapshot from before the first follower made two healthy primaries

State: fixed.

Found by an outside tester, with the script `rivals-early-snapshot-makes-two-primaries`.

**How it showed.** East was lost, west was forced, and east was restored to before west was set up. Both took pushes for good, though they reached each other.

**Cause.** A cluster with no record of regions answered a greeting with a plain 401, which counts as out of reach.

**Fix.** The successor reminds it of who it is, under the signing key that they share. It draws a new secret, follows, and keeps its own pushes in unsent forks. [forced-terms.md](../forced-terms.md) has the options.

**Cost.** It takes pushes until the first greeting arrives, as any old primary that is cut off does.

**Test.** `TestAPrimaryThatIsPutBackToBeforeItsFirstFollowerFollowsItsSuccessor` in `test/regions`.
