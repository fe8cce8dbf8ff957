# Retiring a signing key made a removed follower forget its removal

State: fixed. No release had it. Found by the independent test of the fixes to removals.

**How it showed.** The follower could then be forced after a restart, which stopped the live primary.

**Cause.** The primary could no longer tell who was calling, and so refused without saying `removed`. [The follower stored that.](last13-unknown-follower-can-never-be-promoted.md)

**Fix.** Only an answer that accepts the follower ends its stored removal.

**Cost.** None.

**Test.** `TestOnlyAnAnswerThatAcceptsAFollowerEndsItsRemoval`.
