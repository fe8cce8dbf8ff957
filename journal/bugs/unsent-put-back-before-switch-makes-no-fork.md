# A switch hid from a follower that its primary was put back

State: fixed.

**Found by** reading the proofs that spare an unsent fork, and then shown with three regions, also on b598997d. Only one follower had a push. All of the primary was put back to a snapshot, took other pushes, and yielded to the second follower.
The first was away throughout. On its return it overwrote the push and made no fork.
A push was lost likewise, with no switch, if the primary created the same name again. So was one that a former primary took after it was put back to before its switch.

**Cause.** Such a primary uses the positions of a timeline again, and a position counted as proof wherever no id was compared.

**Fix.** Each copy records a mark, the position and id, of the states that it passes over. Any later primary looks a follower's state up by those.
Where it has no mark, a position counts only if the primary has purged that very generation, or [runs an earlier release and descends from the follower's references](regions8-put-back-ref-only-push-no-fork.md).
No rule reads the marks and earlier releases keep them, so they wait for no level.

**Wrong guess.** Comparing ids only where the successor had stopped.

**Cost.** About 20 bytes at a follower for each of the primary's entries. A copy that is compared whole has the primary read about 4,096 more entries at most.
Marks are missing past `history`, further back than that comparison, and where an earlier release made or served the copy. A follower that lags there makes a needless fork.

**Tests.** `TestSwitchesHideNoPushThatASnapshotLacks`, `TestAFormerPrimaryThatIsPutBackKeepsWhatItThenTakes`, `TestAPushThatASnapshotLacksIsKeptAfterASwitch`.
