# A backup without lent.json deleted a purged fork's base

State: fixed.

**Found by** the independent test of the operator's tools. A paused run's late request removed a parent's `lent.json` after another run had lent again. A prune then took the fork's only history.

**Cause.** Expiry skipped the pool if that one file was absent.

**Fix.** In a family with forks, bundles are removed in one step after the saves, which reads every manifest of the family under its lock. `lent.json` is never removed, and is written again if it is lost, as the last release relies on it.
The loss of `@retention.json` had a like effect, as it cut the retention to 30 days. The catalog now has a second copy.

**Considered.** Reading the family at each member's expiry would cost the square of the number of forks.

**Cost.** Each run reads the manifests of a family with forks once more. Their expired bundles go at the end of the run, so `--full --keep 0` needs room for both copies.

**Test.** `TestNothingThatIsNeededIsRemoved/lost-mark`, `lost-retention`, and `TestNoFaultLosesAState`.
